// A mark that no fault touches.
#pragma once

#include "server/core/witness.hpp"

namespace fablock::detail::server {

class MemoryWitness final : public Witness {
 public:
  // For each start of the server.
  void recall() { testimony_.highest = rank_; }

  const Testimony& testimony() const override { return testimony_; }
  bool file_had_writes() const override { return false; }
  std::uint64_t next_restore(std::uint64_t highest) override { return std::max(highest, rank_.restore) + 1; }
  void save(Rank rank) override { rank_ = std::max(rank_, rank); }
  void note_flush(std::uint64_t end, bool /*writes*/) override { rank_.count = std::max(rank_.count, end); }

 private:
  Testimony testimony_{.highest_mark = "in memory"};
  Rank rank_;
};

}  // namespace fablock::detail::server
