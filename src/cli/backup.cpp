#include "capacity/backup.hpp"

#include <fmt/format.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/retry.hpp"
#include "cli/signals.hpp"
#include "fabric/access.hpp"
#include "inspect/holds.hpp"
#include "platform/interruption.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

constexpr std::array kStopSignals{SIGINT, SIGTERM, SIGHUP};

struct BackupArguments {
  RegionArguments region;
  std::string file;
  Patience patience;
  // Needs no seat and no right to write, and holds up no writer; the gain was not measured. It is off because
  // it reads until two passes agree, which they never do under load. Turn it on for an idle region that you
  // may only read. See journal/backup.md.
  bool no_locks = false;
  bool json = false;
};

// The copy goes by records, and is right without these. So damage that hides them must not stop it.
inspect::Holds holds_by(Time deadline, const inspect::Region& region) {
  const ScopedDeadline bounded(*region.fabric, deadline);
  const Result<inspect::Holds> holds = attempt([&] { return inspect::read_holds(region); });
  return holds ? *holds : inspect::Holds();
}

BackedUp back_up(const BackupArguments& arguments, Deadline deadline) {
  if (!arguments.no_locks) {
    const Table table = open_as_tool(arguments.region, deadline);
    return across_lives([&] { return table.back_up(arguments.file, deadline); }).value();
  }
  const inspect::Region region(arguments.region.path, arguments.region.options);
  const Time until = deadline.from(system_platform().now());
  const inspect::Holds before = holds_by(until, region);
  BackedUp done = write_backup(arguments.file, *region.pool, region.layout, [&](Pool& target) {
    return back_up_unseated(system_platform(), *region.pool, region.layout, target, until);
  });
  std::set<std::string> held(done.held.begin(), done.held.end());
  for (const auto& hold : before.empty() ? before : holds_by(until, region)) {
    if (before.contains(hold)) held.insert(hold.first);
  }
  done.held.assign(held.begin(), held.end());
  return done;
}

// To die with every lock held would leave every domain dirty, so a signal first ends the backup.
BackedUp back_up_unless_stopped(const BackupArguments& arguments) {
  const sigset_t stops = signal_set({SIGINT, SIGTERM, SIGHUP});
  pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  const Result<BackedUp> done = attempt([&] {
    const Interruption stopped([] { return std::ranges::any_of(kStopSignals, is_pending); });
    return back_up(arguments, deadline_after(arguments.patience.value_or(std::chrono::years(1))));
  });
  pthread_sigmask(SIG_UNBLOCK, &stops, nullptr);
  return done.value();
}

int backup(const BackupArguments& arguments) {
  const BackedUp done = back_up_unless_stopped(arguments);
  if (arguments.json) {
    print_json({{"file", arguments.file}, {"domains", done.domains}, {"held", done.held}});
    return EX_OK;
  }
  for (const std::string& name : done.held)
    print(fmt::format("{}: copied while it was held, as a crash would have left it\n", name));
  print(fmt::format("copied {} domain{} to {}; `fablock restore` makes a region of it\n", done.domains,
                    done.domains == 1 ? "" : "s", arguments.file));
  return EX_OK;
}

}  // namespace

Action declare_backup(CLI::App& command) {
  const auto arguments = std::make_shared<BackupArguments>();
  add_region(command, arguments->region);
  command.add_option("FILE", arguments->file, "A new file, which will be sparse")->required();
  command.add_flag("--no-locks", arguments->no_locks,
                   "Take no seat, and need only read permission; the region must be nearly idle");
  add_patience(command, arguments->patience);
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock backup /dev/shm/pool monday.region",
                         "fablock backup tcp://one:7411,two:7411 monday.region --secret-file secret"});
  return [arguments] { return backup(*arguments); };
}

}  // namespace fablock::cli
