// What a look at one stripe leaves for reads that wait: the catalogue's word, and the ordinary reads.
#pragma once

#include "follow/followed.hpp"

namespace fablock::detail {

// Not thread-safe.
class SlowWork {
 public:
  explicit SlowWork(const Onlooker& onlooker) : onlooker_(onlooker) {}

  // Sees to those that are doubted or slow, unless `look` has given them rows. Each that it has seen to
  // gets another standing. False if it is holding back from a server that does not answer.
  bool try_on(std::span<Followed* const> domains, std::uint64_t look, std::vector<Update>& news);

 private:
  void ask_the_catalogue();
  void read_slowly(std::vector<Update>& news, Time deadline);

  const Onlooker& onlooker_;
  std::vector<Followed*> doubted_, slow_;
  Time next_try_{};
  int patience_ = 1;  // As a multiple of the usual.
};

}  // namespace fablock::detail
