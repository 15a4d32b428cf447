#include <fmt/core.h>
#include <sysexits.h>

#include "catalogue/catalogue.hpp"
#include "cli/command.hpp"
#include "cli/output.hpp"
#include "inspect/region.hpp"

namespace fablock::cli {
namespace {

struct LsArguments {
  RegionArguments region;
  bool json = false;
};

int ls(const LsArguments& arguments) {
  const inspect::Region region(arguments.region.path, arguments.region.options);
  std::vector<detail::DomainEntry> entries = list_domains(*region.fabric, region.layout);
  std::ranges::sort(entries, {}, &detail::DomainEntry::name);
  Json json = Json::array();
  for (const detail::DomainEntry& entry : entries) {
    if (arguments.json) {
      json.push_back({{"name", entry.name}, {"size_bytes", entry.extent.size}});
    } else {
      print(fmt::format("{}\t{}\n", entry.name, entry.extent.size));
    }
  }
  if (arguments.json) print_json(json);
  return EX_OK;
}

}  // namespace

Action declare_ls(CLI::App& command) {
  const auto arguments = std::make_shared<LsArguments>();
  add_region(command, arguments->region);
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock ls /dev/shm/pool"});
  return [arguments] { return ls(*arguments); };
}

}  // namespace fablock::cli
