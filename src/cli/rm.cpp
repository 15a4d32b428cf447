#include <sysexits.h>

#include "cli/command.hpp"

namespace fablock::cli {
namespace {

struct RmArguments {
  RegionArguments region;
  std::string name;
  Patience patience;
};

int rm(const RmArguments& arguments) {
  const Deadline deadline = deadline_after(arguments.patience);
  const Table table = open_as_tool(arguments.region, deadline);
  table.remove(arguments.name, deadline).value();
  return EX_OK;
}

}  // namespace

Action declare_rm(CLI::App& command) {
  const auto arguments = std::make_shared<RmArguments>();
  add_region(command, arguments->region);
  add_domain_name(command, arguments->name);
  add_patience(command, arguments->patience);
  add_examples(command, {"fablock rm /dev/shm/pool events", "fablock rm -w 5 /dev/shm/pool events"});
  return [arguments] { return rm(*arguments); };
}

}  // namespace fablock::cli
