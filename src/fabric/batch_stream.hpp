// Explicit batches, on any back end. docs/batches.md has an example.
//
// B1. A stream's batches take effect in the order in which they were posted, and their writes only once,
// through
//     any reconnection or change of leader.
// B2. A batch takes effect only after those that it names have landed. So do all behind it on its stream.
// B3. Only the end of the life fails a batch, and then every batch that is not done. Nothing lands
// afterwards. B4. Nothing here uses what the calling thread has set. So its loads and stores through the
// Fabric have an
//     order with a batch only once it has called complete(), or the batch is done. But what is stored after a
//     post() to the same stripe's StreamKind::main lands after it, such as an unlock.
#pragma once

#include "fabric/access.hpp"
#include "fabric/batch.hpp"

namespace fablock::detail {

// It must not outlive its Fabric. Not thread-safe, but several may be open for one stripe and kind, and then
// share one order.
class BatchStream {
 public:
  virtual ~BatchStream() = default;

  // Over a network the batch leaves at once, in one round trip, and this never waits: the caller bounds how
  // many it has in flight. On memory it has landed when this returns. `after` has tickets of the same Fabric.
  // It may throw what the ticket would.
  virtual BatchTicket post(AccessBatch& batch, std::span<const BatchTicket> after) = 0;
  BatchTicket post(AccessBatch& batch) { return post(batch, {}); }

  // A write that meets a server's full disk ends the life. This fails with Errc::no_space instead, if the
  // batch would. It waits only when the disk is nearly full, and if it gives up, nothing is known.
  virtual WaitEnd reserve(const AccessBatch& batch, const WaitPolicy& policy) = 0;

  // It changes when this process learns that the stripe has a new server, whose volatile lines begin blank.
  // Like the name of any start, it is only ever compared.
  virtual StartName server_term() const { return 0; }

 protected:
  explicit BatchStream(std::uint32_t stripe) : stripe_(stripe) {}

  void require_own_stripe(const AccessBatch& batch) const {
    if (batch.stripe() != stripe_)
      fail(Errc::invalid_argument, "a batch for stripe ", batch.stripe(), " was given to stripe ", stripe_);
  }

  const std::uint32_t stripe_;
};

// Carries each batch out at once, by loads and stores.
class MemoryBatchStream final : public BatchStream {
 public:
  MemoryBatchStream(Fabric& fabric, std::uint32_t stripe) : BatchStream(stripe), fabric_(fabric) {}

  BatchTicket post(AccessBatch& batch, std::span<const BatchTicket> after) override {
    require_own_stripe(batch);
    for (const BatchTicket& earlier : after) std::ignore = earlier.wait({});
    return batch.post_by([&](const std::shared_ptr<AccessBatch::Bytes>& answer) {
      const OwnDeadline none(fabric_);
      Cursor next{batch.written(), answer->data()};
      for (Items rest = batch.items(); !rest.empty();) {
        const auto end =
            std::find_if(rest.begin() + 1, rest.end(), [](const auto& item) { return item.after_fence; });
        carry_out({rest.begin(), end}, next);
        rest = {end, rest.end()};
      }
      fabric_.complete();
      return BatchTicket();
    });
  }

  WaitEnd reserve(const AccessBatch& batch, const WaitPolicy& /*policy*/) override {
    require_own_stripe(batch);
    for (const AccessBatch::Item& item : batch.items()) {
      if (item.writes && !item.discards) fabric_.reserve(item.address, item.size);
    }
    return WaitEnd::done;
  }

 private:
  using Items = std::span<const AccessBatch::Item>;

  struct Cursor {
    const std::byte* written;
    std::byte* answer;
  };

  // A write-back covers whole lines, so one that is written in part must be fresh.
  void invalidate(const AccessBatch::Item& item) {
    if (!item.writes) return fabric_.invalidate(item.address, item.size);
    for (const Address edge : {item.address, item.address + item.size}) {
      if (edge % kLineBytes != 0) fabric_.invalidate(edge - edge % kLineBytes, kLineBytes);
    }
  }

  void carry_out(Items unordered, Cursor& next) {
    fabric_.fence();
    for (const AccessBatch::Item& item : unordered) invalidate(item);
    fabric_.fence();
    posts_.clear();
    for (const AccessBatch::Item& item : unordered) {
      if (item.discards) {
        fabric_.discard(item.address, item.size);
      } else if (item.writes) {
        posts_.push_back({item.address, {std::exchange(next.written, next.written + item.size), item.size}});
      } else {
        fabric_.load(item.address, {std::exchange(next.answer, next.answer + item.size), item.size});
      }
    }
    fabric_.post_all(posts_);
  }

  Fabric& fabric_;
  std::vector<Post> posts_;
};

inline std::shared_ptr<BatchStream> open_stream(Fabric& fabric, std::uint32_t stripe,
                                                StreamKind kind = StreamKind::main) {
  std::shared_ptr<BatchStream> own = fabric.own_stream(stripe, kind);
  return own ? own : std::make_shared<MemoryBatchStream>(fabric, stripe);
}

}  // namespace fablock::detail
