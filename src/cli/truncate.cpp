#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/retry.hpp"
#include "fablock/dataset.hpp"

namespace fablock::cli {
namespace {

struct TruncateArguments {
  RegionArguments region;
  std::string name;
  std::optional<Position> before;
  Patience patience;
};

int truncate(const TruncateArguments& arguments) {
  const Deadline deadline = deadline_after(arguments.patience);
  const Table table = open_as_tool(arguments.region, deadline);
  if (const Result<Dataset> dataset =
          across_lives([&] { return Dataset::find(table, arguments.name, deadline); });
      !dataset.is(Errc::invalid_argument)) {
    const RowNumber row = arguments.before ? *arguments.before : dataset->bounds(deadline)->end;
    across_lives([&] { return dataset->drop_before(row, deadline); }).value();
    return EX_OK;
  }
  const Domain domain = across_lives([&] { return table.find(arguments.name, deadline); }).value();
  Guard guard = across_lives([&] { return domain.lock(deadline); }).value();
  const Result<> truncated =
      arguments.before ? fablock::truncate(guard, *arguments.before) : fablock::truncate(guard);
  const Result<> unlocked = guard.unlock();  // Before any throw, which would leave the domain dirty.
  truncated.value();
  unlocked.value();
  return EX_OK;
}

}  // namespace

Action declare_truncate(CLI::App& command) {
  const auto arguments = std::make_shared<TruncateArguments>();
  add_region(command, arguments->region);
  add_domain_name(command, arguments->name);
  add_position(command, "--before", arguments->before,
               "Drop only the rows before this position, or in a dataset this number");
  add_patience(command, arguments->patience);
  add_examples(command, {"fablock truncate /dev/shm/pool events",
                         "fablock truncate --before 4096 /dev/shm/pool events"});
  return [arguments] { return truncate(*arguments); };
}

}  // namespace fablock::cli
