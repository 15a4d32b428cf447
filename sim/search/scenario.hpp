// Short scripts for a few peers, which the step and order searches run in every way that they can.
#pragma once

#include "sim/search/search.hpp"
#include "sim/search/stage.hpp"

namespace fablock::sim {

struct Part {
  Script before;  // Run with no faults, one peer after another.
  Script during;
};

struct Scenario {
  std::string name;
  std::vector<Part> parts;  // By peer.
  std::uint32_t plain_domains = 1;
  std::uint32_t columns = 0;
  std::uint32_t passing_names = 0;
  std::uint32_t registers = 0;

  Setting setting(const Trial& trial) const;
  // False if the run has failed already.
  bool prepare(Stage& stage) const;
};

// The first peer does the operation that gives each its name.
const std::vector<Scenario>& step_scenarios();
const std::vector<Scenario>& order_scenarios();
const Scenario& find_scenario(const std::vector<Scenario>& scenarios, const std::string& name);

// Tells a waiter's idle polling, where one moment is as good as the next, from steps that can matter.
class SpinDetector {
 public:
  explicit SpinDetector(World& world);

  // True if the calling thread has done this twice already, with no change to memory but heartbeats.
  bool spinning(const Step& step);
  std::uint64_t changes() const { return changes_; }

 private:
  World& world_;
  std::uint64_t changes_ = 0;
  std::map<std::pair<const Thread*, Address>, unsigned> looks_;
};

}  // namespace fablock::sim
