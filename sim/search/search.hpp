// The searches. Each is a great many trials, and a trial's name is enough to replay it.
#pragma once

#include <mutex>
#include <set>

#include "sim/search/tally.hpp"

namespace fablock::sim {

// Written as "search/scenario/seed/number/number...".
struct Trial {
  std::string search;
  std::string scenario;
  std::uint64_t seed = 1;
  std::vector<std::uint64_t> numbers{};
  std::size_t timeline_events = 0;

  std::string name() const;
  static Trial parse(const std::string& name);
};

// A trial that broke a promise.
struct Finding : std::runtime_error {
  Finding(Trial trial, const std::string& report) : std::runtime_error(report), trial(std::move(trial)) {}
  Trial trial;
};

// Runs `body`, which gives a report, as that trial. Throws a Finding unless the report is empty.
void judge(const Trial& trial, const std::function<std::string()>& body);
// The trial that this thread is running, for a crash handler to print.
const char* running_trial();

// Shares independent jobs among real threads, and stops at the first Finding.
class Workers {
 public:
  explicit Workers(unsigned threads) : threads_(threads) {}

  void for_each(std::uint64_t count, const std::function<void(std::uint64_t, Tally&)>& job);
  const Tally& tally() const { return tally_; }

 private:
  unsigned threads_;
  std::mutex mutex_;
  Tally tally_;
};

// Random peers, settings, calls and faults, then calm. A trial's numbers are its peers and its calls.
struct SwarmOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t runs = 1000;
  std::uint32_t peers = 0;  // 0 means 2 to 16, by the seed.
  std::uint64_t calls = 1000;
  std::string mix = "all";
};
// Every kind of call; plain locks alone; those on a network's paths; mostly submits and appends; the same
// with rows that are tied to guards; every kind, with growths and backups; mostly transactions and peeks; a
// dataset's calls. `mailboxes` is `offers` on a network's paths, with no stewards. `sources` adds sources to
// one of the others. `direct` is `stewards` with the offices of that back end. `outages` has guards and their
// rows, while a stripe is out for seconds. `growth` grows the columns of `stewards` and `retention`. In
// `names` many create at once, over a network. `readers` adds shared holds to one of the others.
inline const std::set<std::string> kMixes{"outages", "all",       "capacity", "growth",  "datasets",
                                          "direct",  "helpers",   "leaders",  "locks",   "mailboxes",
                                          "names",   "network",   "offers",   "quotas",  "raw",
                                          "readers", "retention", "servers",  "sources", "stewards"};
void search_swarms(Workers& workers, const SwarmOptions& options);
void run_swarm(const Trial& trial, Tally& tally);

// Each fault at each step of an operation, then a second one at steps of the recovery. A trial's numbers are
// the step and the kind of each fault.
struct StepOptions {
  std::uint64_t seed = 1;
  std::string scenario{};           // Empty means all.
  std::uint64_t second_faults = 1;  // Drawn for each first one. 0 means at every step of the recovery.
};
void search_steps(Workers& workers, const StepOptions& options);
void replay_steps(const Trial& trial, Tally& tally);

// Every order of a few peers' accesses, up to so many pre-emptions and faults. A trial's numbers are pairs of
// a decision and the choice made there.
struct OrderOptions {
  std::uint64_t seed = 1;
  std::string scenario{};  // Empty means all with that many peers.
  std::uint32_t peers = 2;
  unsigned preemptions = 2;
  unsigned faults = 1;
};
void search_orders(Workers& workers, const OrderOptions& options);
void replay_order(const Trial& trial, Tally& tally);

// Writers that take turns at one tear-safe cell and crash, and readers that stall in the middle of it.
void search_cells(Workers& workers, std::uint64_t first_seed, std::uint64_t runs);
void run_cells(const Trial& trial, Tally& tally);

void replay(const Trial& trial, Tally& tally);

}  // namespace fablock::sim
