// What a seat's process is in the middle of storing.
//
// A store may stay in the cache, whatever instruction made it, and an exit flushes nothing. So each store is
// noted here from before its first byte until it has been flushed, and whoever sees the process exit flushes
// what is noted. Only the seat's own host writes the line, so atomics work on it.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <vector>

#include "fabric/file/pool_file.hpp"

namespace fablock::detail {

class alignas(kLineBytes) OpenStores {
 public:
  static constexpr std::size_t kMostBytes = 1 << 20;
  static constexpr pid_t kNoSequence = 0;

  // One note is kept for the thread that beats, which the program's own must not crowd out.
  enum class Need : std::uint8_t { ordinary, urgent };

  // Notes the stores that one fence ends, for as long as it lives. Those that lie near each other share a
  // note.
  class Notes {
   public:
    Notes(OpenStores& stores, Need need);
    Notes(const Notes&) = delete;
    ~Notes() { clear(); }

    // False if no note is to be had. The first waits for one instead, if seven others are open.
    [[nodiscard]] bool add(Address address, std::size_t size);
    void clear();

   private:
    struct Taken {
      std::atomic<std::uint64_t>* word;
      AddressRange range;
    };

    const std::span<std::atomic<std::uint64_t>> words_;
    std::array<Taken, 6> taken_;  // So a thread that loses its core leaves the others one.
    std::size_t count_ = 0;
  };

  // A repair life's one store, which every host can see. It names the thread, if that stores in restartable
  // sequences.
  class Note {
   public:
    Note(OpenStores& stores, Address line, pid_t thread);
    Note(const Note&) = delete;
    ~Note();

   private:
    const OpenStores& stores_;
    std::uint64_t range_;
    std::atomic<std::uint64_t>& word_;
  };

  std::vector<AddressRange> noted() const;
  // The threads that repair lives' notes name. Any host may ask.
  std::vector<pid_t> repairers() const;
  // Once those stores have stopped. Afterwards nothing that it stored is left in this host's caches.
  void write_back(const PoolFile& file) const;
  // For the seat's next process.
  void clear();

 private:
  void publish() const;

  // A zero (1), the first line's number (47), and how many (16). A repair life's is a one (1), the thread
  // (23) and the line's number (40).
  std::array<std::atomic<std::uint64_t>, 8> ranges_;
};

}  // namespace fablock::detail
