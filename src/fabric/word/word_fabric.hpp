// One life's single accesses to word servers: an adapter that gathers them into runs on the life's links, and
// makes waits of the calling thread's deadline and scopes. Explicit batches go past it, to the same links.
//
// The cache writes through: a store joins its stripe's queue at once,
// an invalidation queues a read, and the queue travels when some thread or task has to wait for it, or with
// the next heartbeat.
//
// A queue is ordered, so within a stripe a fence has nothing to do. Across stripes, the first access after a
// fence waits until the caller's earlier writes to other stripes have been answered.
#pragma once

#include <bit>

#include "fabric/word/caller.hpp"
#include "fabric/word/life_links.hpp"

namespace fablock::detail::word {

class WordFabric final : public Fabric {
 public:
  // `revoked` is as for LifeLinks. `with_heartbeats` is called whenever one leaves, and must not wait.
  WordFabric(Remote& remote, const PoolSpec& spec, const Attach& attach, const std::atomic<Life>* revoked,
             std::function<void()> with_heartbeats = {});
  ~WordFabric() override;

  void load(Address address, std::span<std::byte> into) override;
  void store(Address address, std::span<const std::byte> bytes) override;
  void discard(Address address, std::uint64_t size) override;
  void reserve(Address address, std::size_t size) override;
  void flush(Address /*address*/, std::size_t /*size*/) override {}
  void invalidate(Address address, std::size_t size) override;
  void fence() override;
  void dispatch() override { start_trip(accesses()); }
  void complete() override;
  LateLine read_later(Address line) override;
  void read_in_order(std::span<const Copies> groups) override;
  void set_deadline(Time deadline) override;
  Time deadline() const override;
  Stripes followed() override;
  void follow(Stripes stripes) override;
  void catch_up(Address address) override;
  // Nobody else reads this life's unsent stores, and a server refuses a revoked life's reads.
  void secure(Address /*line*/) override {}
  void expedite() override;
  bool heartbeat_unanswered() const override;
  bool write_unanswered(std::uint32_t stripe) const override {
    return life_.main(stripe).unanswered_write_bytes() > 0;
  }
  void shut() override { life_.close(); }
  std::string trouble() const override;
  std::shared_ptr<BatchStream> own_stream(std::uint32_t stripe, StreamKind kind) override;

 private:
  template <class Visit>
  static void for_each_stripe(Stripes stripes, Visit visit) {
    for (; stripes != 0; stripes &= stripes - 1) visit(static_cast<std::uint32_t>(std::countr_zero(stripes)));
  }

  Accesses& accesses();
  Reads& reads();
  StripeLink& link_of(const Accesses& mine, std::uint32_t stripe) const;
  std::uint32_t stripe_of(Address address) const;
  std::uint64_t piece_size(Address address, std::uint64_t size, std::uint64_t most) const;
  void check(Accesses& mine, Address address = 0, std::uint64_t size = 0);
  [[noreturn]] void fail_ended(Accesses& mine);

  void write(Operation operation, Address address, std::uint64_t size, const std::byte* bytes);
  void require_room(Accesses& mine, Address address, std::uint64_t size);
  bool has_room(Accesses& mine, Address address, std::uint64_t size);
  bool request(Accesses& mine, Address address, std::size_t size);
  std::size_t queue(Accesses& mine, std::uint32_t stripe, const Access& access);

  // word_fabric_waits.cpp
  bool await_fenced_writes(Accesses& mine, std::uint32_t stripe);
  bool await_room(Accesses& mine, std::uint32_t stripe, std::size_t backlog_bytes);
  void receive(Accesses& mine, Address address, const Fetched::Place& place, std::byte* into);
  bool is_late_for_bulk();
  void start_trip(Accesses& mine);
  // False if it timed out.
  bool await(Accesses& mine, std::uint32_t stripe, const LinkRequest& run);
  bool await_without_deadline(StripeLink& link, const LinkRequest& run);
  [[noreturn]] void time_out(Accesses& mine);

  Remote& remote_;
  Platform& platform_;
  const PoolSpec spec_;
  const Attach attach_;
  const std::function<void()> with_heartbeats_;
  const std::shared_ptr<const void> token_ = std::make_shared<bool>();  // Callers know this fabric by it.
  LifeLinks life_;
};

}  // namespace fablock::detail::word
