// What a seat's process is in the middle of storing.
//
// A store may stay in the cache, whatever instruction made it, and an exit flushes nothing. So each store is
// noted here from before its first byte until it has been flushed, and whoever sees the process exit flushes
// what is noted. Only the seat's own host writes the line, so atomics work on it.
#pragma once

#include <atomic>
#include <vector>

#include "fabric/file/pool_file.hpp"

namespace fablock::detail {

class alignas(kLineBytes) OpenStores {
 public:
  static constexpr std::size_t kMostBytes = 1 << 20;

  // One note is kept for the thread that beats, which the program's own must not crowd out. Every host can
  // see a repair life's.
  enum class Need : std::uint8_t { ordinary, urgent, repair };

  // Notes one store while it lives. It waits if seven others are open.
  class Note {
   public:
    Note(OpenStores& stores, Address address, std::size_t size, Need need);
    Note(const Note&) = delete;
    ~Note();

   private:
    const OpenStores* const shown_;  // Null unless it is a repair life's.
    std::uint64_t range_;
    std::atomic<std::uint64_t>* word_ = nullptr;
  };

  std::vector<AddressRange> noted() const;
  // From any host.
  bool repair_is_open() const;
  // Once the process has exited. Afterwards nothing that it stored is left in this host's caches.
  void write_back(const PoolFile& file) const;
  // For the seat's next process.
  void clear();

 private:
  void publish() const;

  // Whether it is a repair life's (1), the first line's number (47), and how many (16).
  std::array<std::atomic<std::uint64_t>, 8> ranges_;
};

}  // namespace fablock::detail
