#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/retry.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

struct GrowArguments {
  RegionArguments region;
  std::string name;
  std::uint64_t size = 0;
  Patience patience;
};

int grow(const GrowArguments& arguments) {
  const Deadline deadline = deadline_after(arguments.patience);
  const Table table = open_as_tool(arguments.region, deadline);
  const Domain domain = across_lives([&] { return table.find(arguments.name, deadline); }).value();
  across_lives([&] { return domain.grow(arguments.size, deadline); }).value();
  print(detail::text(domain.name(), " has ", domain.size(), " bytes\n"));
  return EX_OK;
}

}  // namespace

Action declare_grow(CLI::App& command) {
  const auto arguments = std::make_shared<GrowArguments>();
  add_region(command, arguments->region);
  add_domain_name(command, arguments->name);
  add_size_option(command, "SIZE", arguments->size, "The least size that it is to have")->required();
  add_patience(command, arguments->patience);
  add_examples(command, {"fablock grow /dev/shm/pool events 4G"});
  return [arguments] { return grow(*arguments); };
}

}  // namespace fablock::cli
