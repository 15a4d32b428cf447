// Where the words are that one thread or task has asked to read: the cache that its loads are served from.
// Once it has grown to the size of a batch, no call allocates.
#pragma once

#include "fabric/word/request_queue.hpp"

namespace fablock::detail::word {

class Fetched {
 public:
  struct Place {
    const LinkRequest* run;  // Valid until the next remember().
    std::size_t offset;      // In the run's answer.
    std::size_t size;
  };

  // `address` and `size` are whole words. An invalidation stands for whole lines, so the other words of these
  // are forgotten, unless they travel in the same run with no fence between.
  void remember(Address address, std::size_t size, const RequestTicket& run, std::size_t offset);
  void fence() { ++fences_; }
  void forget(Address address, std::uint64_t size);
  // Up to `size` fetched bytes from `address` on, which may be few.
  std::optional<Place> take(Address address, std::size_t size);

 private:
  using Mask = std::uint64_t;  // The words of one block.
  using Serial = std::uint64_t;

  // The words of one block that lie together in one answer. No two pieces have a word in common.
  struct Piece {
    Address block;
    Mask words, unloaded;
    const LinkRequest* run;
    std::size_t origin;  // Where the block would start in the answer, modulo 2^64.
    std::uint64_t fences;
    Serial older;  // The next with the same hash.
  };
  struct Run {
    RequestTicket ticket;
    Serial last_piece;
    std::size_t bytes;
  };

  Piece& piece(Serial serial) { return pieces_[serial & (pieces_.size() - 1)]; }
  Serial& newest_of(Address block);
  template <class Cut>
  void cut(Address block, Cut words_to_cut);
  void push(const Piece& fresh);
  Run& keep(const RequestTicket& run);
  bool evict_oldest_run();

  std::vector<Piece> pieces_;   // A ring, in the order in which they were asked for.
  std::vector<Serial> newest_;  // By hash.
  Serial first_ = 1, end_ = 1;
  std::vector<Run> runs_;
  std::size_t bytes_ = 0;
  std::uint64_t fences_ = 0;
};

}  // namespace fablock::detail::word
