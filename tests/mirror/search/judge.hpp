// Checks that what the clients see is linearizable, from their side alone.
//
// Each writer counts its writes in one word of a shared line, the board. Every run reads the whole board, so
// each shows a moment of the stripe's history. Those moments must form one chain, which agrees with real
// time. A write also fills or discards one of its writer's cells, so a count says what every cell must hold.
#pragma once

#include <map>

#include "server/core/entry.hpp"

namespace fablock::detail::server::search {

struct Violation : std::runtime_error {
  using runtime_error::runtime_error;
};

inline constexpr Seat kWriters = 4;
inline constexpr std::uint32_t kCells = 24;  // Of each writer.
inline constexpr std::uint32_t kCellBytes = 200;
inline constexpr Address kBoard = 1 << 16;
inline constexpr std::uint64_t kStripeBytes = 16 << 20;

struct Count {
  std::uint32_t writes = 0;
  std::uint32_t life = 0;  // That of the last write.
};
using Board = std::array<Count, kWriters>;

Address cell_address(Seat writer, std::uint32_t cell);
// What that write leaves in its cell. Zeros mean a discard.
Bytes cell_after(Seat writer, std::uint32_t write);

class Judge {
 public:
  // All that was acknowledged when a request was first sent.
  struct Past {
    Board board{};
    std::array<Life, kWriters> revoked{};
  };

  const Past& past() const { return past_; }
  std::uint64_t writes() const;

  void sending(Seat writer, std::uint32_t write);
  void wrote(const Past& before, Seat writer, Life life, std::uint32_t write, Board seen);
  void read(const Past& before, const Board& seen);
  static void read_cell(const Board& seen, Seat writer, std::uint32_t cell, View bytes);
  // That life got an answer.
  static void answered(const Past& before, Seat writer, Life life);
  // The same for a relaxed run, from a server that had applied that entry.
  void answered_relaxed(Seat writer, Life life, Index position);
  std::uint64_t relaxed_runs() const { return relaxed_runs_; }
  // The words from `first` to `last` may have been written there in this term.
  static void read_volatile(std::uint64_t seen, std::uint64_t first, std::uint64_t last);
  void revoked(Seat writer, Life life, Index position);
  static void read_revocation(const Past& before, Seat writer, Life life);

 private:
  void place(const Board& moment);

  Past past_;
  std::map<std::pair<Seat, Life>, Index> revoked_at_;
  std::uint64_t relaxed_runs_ = 0;
  std::map<std::uint64_t, Board> moments_;
  std::array<std::uint32_t, kWriters> sent_{};
  std::map<std::pair<Seat, Life>, std::uint32_t> final_writes_;  // Seen after the life's revocation.
};

}  // namespace fablock::detail::server::search
