// `fablock rebalance`, and `fablock drain`, which is the same with some machines left out.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/rebalance/rebalancer.hpp"

namespace fablock::cli {
namespace {

namespace word = detail::word;

struct RebalanceArguments {
  std::string url, secret_file;
  std::vector<std::string> drained;
  bool dry_run = false;
  std::chrono::nanoseconds patience = std::chrono::seconds(60);
};

// One that has been drained already is no mistake, since the command may be run again.
std::set<std::string> machines_named(const std::vector<std::string>& names, const ClusterView& view) {
  const std::vector<std::string> known = view.atlas().machines_ever();
  std::set<std::string> machines;
  for (const std::string& name : names) {
    if (std::ranges::count(known, name) == 0) {
      detail::fail(Errc::invalid_argument, fmt::format("the cluster has no machine {}. It has {}", name,
                                                       fmt::join(view.atlas().machines(), ", ")));
    }
    machines.insert(view.machine_at(name));
  }
  return machines;
}

// Every machine is told, so that none of them has to stay up to tell the others.
void forget(const std::set<std::string>& drained, const ClusterView& view) {
  Result<> outcome = Error(Errc::unavailable, "no machine answers");
  for (const auto& [machine, listing] : view.machines()) {
    if (!listing) continue;
    const Result<> told = detail::attempt([&, remote = view.call(machine)] {
      for (const std::string& name : drained) remote.forget(name);
    });
    if (!outcome && !drained.contains(machine)) outcome = told;
  }
  outcome.value();
}

std::string short_url(const ClusterView& view) {
  return word::url_of({{view.machine_of(0, 0), view.machine_of(0, 1), view.machine_of(0, 2)}});
}

int rebalance(const RebalanceArguments& arguments) {
  ClusterView view(arguments.url, word::read_secret(arguments.secret_file));
  const std::set<std::string> leaving = machines_named(arguments.drained, view);
  for (const auto& [machine, listing] : view.machines()) {
    if (listing) continue;
    if (leaving.empty()) {
      detail::fail(Errc::unavailable, machine, " does not answer [", listing.error().what(),
                   "]. Start it, or replace it with `fablock drain ", arguments.url, " ", machine, "`");
    }
    print(fmt::format(
        "{} does not answer, so {}.\n", printable(machine),
        leaving.contains(machine) ? "its mirrors are filled from the others" : "it is left as it is"));
    if (leaving.contains(machine)) view.give_up_on(machine);
  }
  Plan plan = make_plan(view, leaving);
  print(plan.describe());
  if (arguments.dry_run) return EX_OK;
  Rebalancer(view, leaving, std::move(plan)).run(arguments.patience);
  if (leaving.empty()) {
    print("The cluster is balanced.\n");
    return EX_OK;
  }
  forget(leaving, view);
  print(fmt::format("{} can be switched off. One URL of the cluster is now {}\n",
                    printable(fmt::format("{}", fmt::join(leaving, " and "))), printable(short_url(view))));
  return EX_OK;
}

Action declare(CLI::App& command, bool drains) {
  const auto arguments = std::make_shared<RebalanceArguments>();
  command.add_option("URL", arguments->url, "Any three of the cluster's machines: tcp://A+B+C")->required();
  if (drains)
    command.add_option("MACHINE", arguments->drained, "Its HOST:PORT, as `status` shows it")->required();
  command
      .add_option("--secret-file", arguments->secret_file,
                  "The secret shared with the servers (default: $FABLOCK_SECRET_FILE)")
      ->type_name("FILE");
  command.add_flag("--dry-run", arguments->dry_run, "Show the plan, and change nothing");
  add_seconds(command, "--give-up-after", arguments->patience,
              "Give up if nothing gets on for so long (default: 60)");
  return [arguments] { return rebalance(*arguments); };
}

}  // namespace

Action declare_rebalance(CLI::App& command) {
  add_examples(command, {"fablock rebalance tcp://a:7411+b:7411+c:7411 --dry-run"});
  return declare(command, /*drains=*/false);
}

Action declare_drain(CLI::App& command) {
  add_examples(command, {"fablock drain tcp://a:7411+b:7411+c:7411 a:7411"});
  return declare(command, /*drains=*/true);
}

}  // namespace fablock::cli
