// The simulated hardware: the memory, the hosts' caches and the control plane that revokes.
#pragma once

#include <map>
#include <unordered_set>

#include "sim/core.hpp"
#include "sim/memory.hpp"

namespace fablock::sim {

struct HostCache {
  explicit HostCache(std::size_t lines) : cache(lines) {}

  detail::Cache cache;
  std::unordered_set<Address> shared_lines;  // Touched by one user while dirty with another's store.
};

// One process's access as one life.
struct Attachment {
  detail::CacheUser user;
  std::uint32_t process;
  Seat seat;  // kNoSeat for access that nothing revokes.
  Life life;
  HostCache* host;  // Null once its private cache is gone.
  bool revoked;
  bool cut = false;  // Its calls fail, though its stores may land until it is revoked.
};

class Device {
 public:
  Device(Core& core, const detail::PoolSpec& spec);

  const detail::PoolSpec& spec() const { return spec_; }
  Memory& memory() { return memory_; }

  HostCache& cache_of(std::uint32_t host, std::uint32_t process);
  // The reference lasts as long as the device.
  Attachment& attach(std::uint32_t process, HostCache& host, Seat seat, Life life);
  void write(detail::CacheUser writer, Address line, detail::WordMask words, const Line& from);
  // A write that a word server has committed. It is an error if that life's revocation is complete.
  void land(Seat seat, Life life, Address address, std::span<const std::byte> bytes);

  // Returns the time at which the revocation will be complete.
  Time revoke(Seat seat, const detail::Revocation& revocation);
  void complete_revocation(Seat seat, const detail::Revocation& revocation);
  std::vector<detail::Revocation>& revocations() { return revocations_; }
  const detail::Revocation& revocation(Seat seat) const { return revocations_.at(seat); }
  // Settles the unflushed stores of a process that has just died.
  void crash(std::uint32_t process, Fate fate);
  void cut_links(std::uint32_t process);
  // Says that the host's processes are about to die together, so that none keeps another's stores alive.
  void lose_power(std::uint32_t host);

 private:
  void empty_cache(const Attachment& attachment, Fate fate);
  detail::WordMask words_that_land(Fate fate);

  Core& core_;
  const detail::PoolSpec spec_;
  Memory memory_;
  std::map<std::uint32_t, HostCache> caches_;
  std::deque<Attachment> attachments_;  // By user, from 1.
  std::vector<detail::Revocation> revocations_;
  std::vector<std::pair<Life, Time>> latest_requests_;  // By seat.
};

}  // namespace fablock::sim
