// Processes with no seat that follow every column between them, and time each row's arrival.
#pragma once

#include "run/child.hpp"

namespace fablock::bench {

class Followers {
 public:
  // It forks.
  Followers(Board& board, const Cores& cores);
  Followers(const Followers&) = delete;
  ~Followers();

  // Once the last row is committed. It waits until they have them all, and adds what they saw.
  void finish(Results& results);

 private:
  static constexpr std::size_t kBuckets = Histogram::bucket_of(std::uint64_t{1} << 40);

  struct Sightings {
    std::atomic<bool> last_look;
    std::uint64_t rows, overtaken;
    Duration processor_time;
    std::array<std::uint64_t, kBuckets> delays;
  };

  void follow(std::uint32_t number) const;
  void take_in(const Rows& rows, Duration now, Sightings& seen) const;

  Board& board_;
  SharedArray<Sightings> sightings_;
  std::vector<pid_t> children_;
};

}  // namespace fablock::bench
