#include <fmt/format.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/viewer.hpp"

namespace fablock::cli {
namespace {

constexpr std::size_t kUsualDomains = 50;

struct StatusArguments {
  RegionArguments region;
  std::chrono::nanoseconds window = inspect::kUsualWindow;
  bool all = false;
  bool json = false;
};

int status(const StatusArguments& arguments) {
  const Sight sight = look_once(arguments.region, arguments.window);
  if (arguments.json) {
    print_json(sight.to_json(arguments.all));
  } else {
    const RowLimits limits{.domains = arguments.all ? SIZE_MAX : kUsualDomains};
    print(fmt::format("{}\n", fmt::join(sight.draw(arguments.all, limits), "\n")));
  }
  return sight.reached() ? EX_OK : EX_UNAVAILABLE;
}

}  // namespace

Action declare_status(CLI::App& command) {
  const auto arguments = std::make_shared<StatusArguments>();
  add_region(command, arguments->region);
  command.add_flag("-a,--all", arguments->all,
                   "List every domain, not only the held, awaited, dirty and damaged");
  add_seconds(command, "--sample", arguments->window,
              "Measure rates and heartbeats for this long (default: 0.1)");
  add_json_flag(command, arguments->json);
  add_examples(command,
               {"fablock status /dev/shm/pool", "fablock status --sample 2 tcp://127.0.0.1:7411",
                "fablock status --json /dev/shm/pool | jq -r '.domains[] | select(.dirty) | .name'"});
  return [arguments] { return status(*arguments); };
}

}  // namespace fablock::cli
