// What takes the cores from the peers during the load: busy programs, and a stand-in for a hypervisor.
#pragma once

#include "run/child.hpp"

namespace fablock::bench {

class Neighbours {
 public:
  // It forks, so it comes before anything that starts a thread.
  Neighbours(Board& board, const Cores& cores);
  Neighbours(const Neighbours&) = delete;
  ~Neighbours();

 private:
  std::vector<pid_t> programs_;
};

}  // namespace fablock::bench
