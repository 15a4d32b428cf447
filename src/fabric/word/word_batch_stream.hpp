// Explicit batches over one link, or if they are relaxed, over the one that the life has for those. Each
// batch becomes runs of its own, so it never waits to be gathered.
#pragma once

#include "fabric/batch_stream.hpp"
#include "fabric/word/life_links.hpp"

namespace fablock::detail::word {

class WordBatchStream final : public BatchStream {
 public:
  WordBatchStream(Remote& remote, const PoolSpec& spec, LifeLinks& life, std::uint32_t stripe,
                  StreamKind kind);

  BatchTicket post(AccessBatch& batch, std::span<const BatchTicket> after) override;
  WaitEnd reserve(const AccessBatch& batch, const WaitPolicy& policy) override;
  StartName server_term() const override { return remote_.term(stripe_); }

 private:
  class BatchRun;

  void require_access(const AccessBatch& batch);
  std::vector<RequestTicket> follow(std::span<const BatchTicket> after, StripeLink& link);
  BatchRun& begin_run(const StripeLink& link, const std::shared_ptr<Bytes>& answer, std::size_t offset);
  void encode(const AccessBatch& batch, const StripeLink& link, const std::shared_ptr<Bytes>& answer);
  std::deque<RequestTicket>& posted_on(const StripeLink& link) {
    return &link == &link_ ? posted_ : posted_relaxed_;
  }
  bool needs_room(const AccessBatch::Item& item) const {
    return item.writes && !item.discards && item.kind == AccessBatch::Kind::strict &&
           !spec_.is_table(item.address);
  }

  Remote& remote_;
  const PoolSpec spec_;
  LifeLinks& life_;
  StripeLink& link_;
  std::vector<RequestTicket> encoded_;
  // The runs of one link finish in order. Each has a buffer, which a new run then takes.
  std::deque<RequestTicket> posted_, posted_relaxed_;
};

}  // namespace fablock::detail::word
