// Tells the other machines of each change to this one's atlas, until each has heard it, and brings back
// theirs. A cluster that does not change sends nothing. Not thread-safe.
#pragma once

#include <future>

#include "server/machine/calls.hpp"

namespace fablock::detail::server::machine {

class Courier {
 public:
  Courier(word::Secret secret, std::uint64_t region) : secret_(std::move(secret)), region_(region) {}

  // Call it now and then. `edition` grows with each change, from 1. It never waits, and gives the atlases
  // that have come back.
  std::vector<Atlas> go_round(const Atlas& atlas, std::uint64_t edition, const std::string& own_address);

 private:
  struct Addressee {
    std::uint64_t told = 0, telling = 0;
    std::future<Result<Atlas>> answer{};
    Time next_try{};
    Duration pause{};
  };

  const word::Secret secret_;
  const std::uint64_t region_;
  std::map<std::string, Addressee> addressees_;
};

}  // namespace fablock::detail::server::machine
