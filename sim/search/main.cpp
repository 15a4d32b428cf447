// fablock-search: looks for a run of the library that breaks a promise. docs/testing.md is the manual.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "sim/search/search.hpp"

namespace fablock::sim {
namespace {

constexpr int kViolation = 1;
constexpr int kMisuse = 2;

struct Arguments {
  unsigned jobs = std::max(1U, std::thread::hardware_concurrency());
  std::size_t timeline_events = 300;
  SwarmOptions swarm;
  StepOptions steps;
  OrderOptions orders;
  std::string trial;
};

void declare(CLI::App& app, Arguments& arguments) {
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  app.add_option("-j,--jobs", arguments.jobs, "Real threads to use")->check(CLI::Range(1, 1024));
  app.add_option("--timeline", arguments.timeline_events, "Events to show before a violation");

  CLI::App& swarm = *app.add_subcommand("swarm", "Random settings, calls and faults, then calm");
  swarm.add_option("--seed", arguments.swarm.first_seed, "The first run's seed");
  swarm.add_option("--runs", arguments.swarm.runs, "How many seeds");
  swarm.add_option("--peers", arguments.swarm.peers, "0 draws 2 to 16")->check(CLI::Range(0U, kMaxPeers));
  swarm.add_option("--calls", arguments.swarm.calls, "Calls of the library in each run");
  swarm.add_option("--mix", arguments.swarm.mix, "Which calls")->check(CLI::IsMember(kMixes));

  CLI::App& steps = *app.add_subcommand("steps", "Each fault at each step of each operation");
  steps.add_option("--seed", arguments.steps.seed, "Decides the timing and the cache's behaviour");
  steps.add_option("--scenario", arguments.steps.scenario, "Only this operation");
  steps.add_option("--second-faults", arguments.steps.second_faults, "For each first fault; 0 tries all");

  CLI::App& orders = *app.add_subcommand("orders", "Every order of a few peers' accesses");
  orders.add_option("--seed", arguments.orders.seed, "Decides the cache's behaviour");
  orders.add_option("--scenario", arguments.orders.scenario, "Only this one");
  orders.add_option("--peers", arguments.orders.peers, "Those with so many peers")->check(CLI::Range(2, 3));
  orders.add_option("--preemptions", arguments.orders.preemptions, "The most in a run");
  orders.add_option("--faults", arguments.orders.faults, "The most in a run");

  CLI::App& cells = *app.add_subcommand("cells", "Torn reads and cut-short writes of one lock line");
  cells.add_option("--seed", arguments.swarm.first_seed, "The first run's seed");
  cells.add_option("--runs", arguments.swarm.runs, "How many seeds");

  CLI::App& replay = *app.add_subcommand("replay", "Runs one trial again, and shows its timeline");
  replay.add_option("trial", arguments.trial, "Its name, as a failure printed it")->required();
}

void print(const Tally& tally) {
  nlohmann::ordered_json out{
      {"runs", tally.runs},
      {"acquires", tally.grants},
      {"dirty_grants", tally.dirty_grants},
      {"faults", tally.faults},
      {"max_bypass", tally.extremes.bypasses},
      {"max_bypass_from_call", tally.extremes.bypasses_from_call},
      {"max_accesses_to_announce", tally.extremes.accesses_to_announce},
      {"reclaim_max_ms", std::chrono::duration<double, std::milli>(tally.extremes.reclaim).count()},
      {"marks", tally.marks}};
  for (std::size_t i = 0; i < tally.hazards.size(); ++i) {
    out["hazards"][std::string(detail::kHazardNames.at(i))] = tally.hazards.at(i);
  }
  fmt::print("{}\n", out.dump(2));
}

// Runs keep no timeline, for speed, so the one that failed is run again with one.
void explain(const Finding& finding, std::size_t timeline_events) {
  Trial trial = finding.trial;
  trial.timeline_events = timeline_events;
  try {
    Tally ignored;
    replay(trial, ignored);
    fmt::print(stderr, "{}It did not fail again, so something in the run does not follow the seed.\n",
               finding.what());
  } catch (const Finding& again) {
    fmt::print(stderr, "{}", again.what());
  }
  fmt::print(stderr, "VIOLATION. To see it again: fablock-search replay {}\n", trial.name());
}

void name_the_trial_at_a_crash() {
  const auto handler = [](int signal) {
    for (const std::string_view part :
         {"CRASH. To see it again: fablock-search replay ", running_trial(), "\n"}) {
      std::ignore = write(STDERR_FILENO, part.data(), part.size());
    }
    std::ignore = std::signal(signal, SIG_DFL);
    std::ignore = std::raise(signal);
  };
  for (const int signal : {SIGSEGV, SIGABRT, SIGFPE}) std::ignore = std::signal(signal, handler);
}

int run(const CLI::App& app, const Arguments& arguments) try {
  Workers workers(arguments.jobs);
  if (app.got_subcommand("swarm")) search_swarms(workers, arguments.swarm);
  if (app.got_subcommand("cells")) search_cells(workers, arguments.swarm.first_seed, arguments.swarm.runs);
  if (app.got_subcommand("steps")) search_steps(workers, arguments.steps);
  if (app.got_subcommand("orders")) search_orders(workers, arguments.orders);
  if (app.got_subcommand("replay")) {
    Trial trial = Trial::parse(arguments.trial);
    trial.timeline_events = arguments.timeline_events;
    workers.for_each(1, [&](std::uint64_t, Tally& tally) {
      replay(trial, tally);
      fmt::print(stderr, "{}", tally.timeline);
    });
  }
  print(workers.tally());
  return 0;
} catch (const Finding& finding) {
  explain(finding, arguments.timeline_events);
  return kViolation;
}

}  // namespace
}  // namespace fablock::sim

int main(int count, char** words) try {
  using namespace fablock::sim;
  std::cerr.rdbuf(nullptr);  // The library writes there when a killed process closes its table.
  CLI::App app("Looks for a run of the library that breaks a promise", "fablock-search");
  Arguments arguments;
  declare(app, arguments);
  try {
    app.parse(count, words);
  } catch (const CLI::ParseError& error) {
    return app.exit(error, std::cout, std::clog) == 0 ? 0 : kMisuse;
  }
  name_the_trial_at_a_crash();
  return run(app, arguments);
} catch (const std::exception& error) {
  std::ignore = std::fprintf(stderr, "fablock-search: %s\n", error.what());
  return fablock::sim::kMisuse;
}
