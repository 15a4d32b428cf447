#include <fmt/core.h>
#include <sysexits.h>

#include "catalogue/catalogue.hpp"
#include "cli/command.hpp"
#include "cli/output.hpp"
#include "inspect/contents.hpp"

namespace fablock::cli {
namespace {

struct LsArguments {
  RegionArguments region;
  bool long_form = false;
  bool json = false;
};

void print_long(std::span<const detail::DomainEntry> entries, const inspect::Contents& contents,
                bool as_json) {
  Json json = Json::array();
  std::vector<Cells> rows{{"KIND", "STRIPE", "SIZE", "FIRST", "NEXT", "REFUSED", "NAME"}};
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (!contents[i]) continue;
    const auto& [kind, stripe, bounds, refused] = *contents[i];
    const Json first = bounds ? Json(bounds->head) : Json(), next = bounds ? Json(bounds->tail) : Json();
    if (as_json) {
      json.push_back({{"name", entries[i].name},
                      {"size_bytes", entries[i].extent.size},
                      {"kind", kind},
                      {"stripe", stripe},
                      {"first", first},
                      {"next", next},
                      {"refused_rows", refused}});
    } else {
      rows.push_back({std::string(kind), std::to_string(stripe), std::to_string(entries[i].extent.size),
                      bounds ? first.dump() : "?", bounds ? next.dump() : "?", std::to_string(refused),
                      printable(entries[i].name)});
    }
  }
  if (as_json) return print_json(json);
  std::string text;
  for (const std::string& line : align(rows)) text.append(line).push_back('\n');
  print(text);
}

int ls(const LsArguments& arguments) {
  const inspect::Region region(arguments.region.path, arguments.region.options);
  std::vector<detail::DomainEntry> entries = list_domains(*region.fabric, region.layout);
  std::ranges::sort(entries, {}, &detail::DomainEntry::name);
  if (arguments.long_form) return print_long(entries, read_contents(region, entries), arguments.json), EX_OK;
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
  command.add_flag("-l,--long", arguments->long_form,
                   "Also give each one's kind, stripe, bounds and refused rows");
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock ls /dev/shm/pool", "fablock ls --long /dev/shm/pool"});
  return [arguments] { return ls(*arguments); };
}

}  // namespace fablock::cli
