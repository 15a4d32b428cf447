// One life's accesses to word servers. The cache writes through: a store joins its stripe's queue at once,
// an invalidation queues a read, and the queue travels when some thread has to wait for it, or
// with the next heartbeat.
//
// A queue is ordered, so within a stripe a fence has nothing to do. Across stripes, the first access after a
// fence waits until the thread's earlier accesses to other stripes have been answered.
#pragma once

#include "fabric/word/reservation.hpp"

namespace fablock::detail::word {

class WordFabric : public Fabric {
 public:
  // `revoked` is the newest life of the seat that the pool knows to be revoked. It is null without a seat.
  WordFabric(Remote& remote, const PoolSpec& spec, const Attach& attach, const std::atomic<Life>* revoked);
  ~WordFabric() override;

  void load(Address address, std::span<std::byte> into) override;
  void store(Address address, std::span<const std::byte> bytes) override;
  void flush(Address address, std::size_t size) override;
  void invalidate(Address address, std::size_t size) override;
  void fence() override;
  void complete() override;
  LateLine read_later(Address line) override;
  void set_deadline(Time deadline) override;
  // Nobody else reads this life's unsent stores, and a server refuses a revoked life's reads.
  void secure(Address /*line*/) override {}
  void expedite() override;

 private:
  // What the links can reach, since they outlive the fabric.
  struct Links {
    void end(const Error& error);

    // One for each stripe's data, then one for each stripe's urgent accesses.
    std::vector<std::shared_ptr<Link>> all;
    std::mutex mutex;
    std::optional<Error> error;
    std::atomic<bool> ended{false};
  };

  // The newest runs that hold one thread's accesses to one stripe.
  struct Outstanding {
    Ticket newest, newest_write, before_fence;
    Ticket travelling;  // Waiting for it again is no new round trip.
  };

  struct Thread {
    std::weak_ptr<Links> owner;
    std::vector<Outstanding> stripes;
    std::uint32_t last_stripe = 0;
    bool urgent = false;
    bool owes_timeout = false;  // An invalidation could not wait for its turn, so no load may be trusted.
    bool owes_trip = false;     // It has asked for bytes since its last wait.
    Reservation reservation{};
  };

  Thread& this_thread();
  Link& link_of(const Thread& thread, std::uint32_t stripe);
  void check(Address address = 0, std::size_t size = 0);
  std::size_t piece_size(Address address, std::size_t size) const;
  bool make_way(Thread& thread, std::uint32_t stripe);
  Place queue(Thread& thread, const Access& access);
  void receive(Thread& thread, Address address, const Place& place, std::span<std::byte> into);
  bool request(Thread& thread, Address address, std::size_t size);
  bool await(Thread& thread, std::span<const Ticket> runs);
  bool await(Thread& thread, std::uint32_t stripe, Exchange& run);
  void await_without_deadline(Link& link, Exchange& run);
  void start_trip(Thread& thread);
  [[noreturn]] void time_out(Thread& thread);

  const PoolSpec spec_;
  const Attach attach_;
  const std::atomic<Life>* const revoked_;
  const std::shared_ptr<Links> links_;
};

}  // namespace fablock::detail::word
