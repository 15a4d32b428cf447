// A mark that no fault touches.
#pragma once

#include "server/core/stripe_marks.hpp"

namespace fablock::detail::server {

class MemoryMarks final : public StripeMarks {
 public:
  // For each start of the server.
  void recall() {
    testimony_.highest = mark_.rank;
    testimony_.of_this_pool = {{mark_, testimony_.highest_mark}};
    ++starts_;
  }

  const Testimony& testimony() const override { return testimony_; }
  bool file_had_writes() const override { return false; }
  RestoredTo floors() const override { return {}; }
  std::uint64_t begin_stint(std::span<const Stint> /*earlier*/) override { return starts_; }
  std::uint64_t next_restore(std::uint64_t highest) override {
    return std::max(highest, mark_.rank.restore) + 1;
  }
  void note_floors() override {}
  void save(CopyRank rank) override { mark_.rank = std::max(mark_.rank, rank); }
  void note_flush(std::uint64_t end, bool writes) override {
    mark_.rank.count = std::max(mark_.rank.count, end);
    if (writes) mark_.written = {starts_, end};
  }

 private:
  Testimony testimony_{.highest_mark = "in memory"};
  Mark mark_;
  std::uint64_t starts_ = 0;
};

}  // namespace fablock::detail::server
