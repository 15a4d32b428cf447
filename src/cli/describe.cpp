#include <fmt/format.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/limits.hpp"
#include "cli/output.hpp"
#include "inspect/description.hpp"

namespace fablock::cli {
namespace {

using inspect::Description;

struct DescribeArguments {
  RegionArguments region;
  std::string name;
  bool json = false;
};

template <class Items, class ToJson>
Json array_or_null(const std::optional<Items>& items, ToJson to_json) {
  Json json = items ? Json::array() : Json();
  for (const auto& item : items.value_or(Items())) json.push_back(to_json(item));
  return json;
}

Json who_json(const inspect::Who& who) {
  return {{"seat", who.seat},
          {"life", who.life},
          {"host", who.occupant ? Json(who.occupant->host) : Json()},
          {"pid", who.occupant ? Json(who.occupant->process.number) : Json()}};
}

Json hold_json(const inspect::SnapshotHold& hold) {
  Json json{{"from", hold.from}};
  json.update(who_json(hold.who));
  return json;
}

Cells who_cells(const inspect::Who& who) {
  return {std::to_string(who.seat), who.occupant ? printable(who.occupant->host) : "?",
          who.occupant ? std::to_string(who.occupant->process.number) : "?"};
}

Json as_json(const Description& domain) {
  const auto field_json = [](const Field& field) {
    return Json{{"name", field.name}, {"type", field.type}, {"nullable", field.nullable}};
  };
  const auto source_json = [](const SourceInfo& source) {
    return Json{{"name", source.name}, {"offset", source.offset}};
  };
  const std::optional<Bounds>& bounds = domain.contents.bounds;
  return {{"name", domain.entry.name},
          {"size_bytes", domain.entry.extent.size},
          {"kind", domain.contents.kind},
          {"stripe", domain.contents.stripe},
          {"first", bounds ? Json(bounds->head) : Json()},
          {"next", bounds ? Json(bounds->tail) : Json()},
          {"refused_rows", domain.contents.refused_rows},
          {"schema", array_or_null(domain.schema, field_json)},
          {"limits", domain.limits ? limits_json(*domain.limits) : Json()},
          {"sources", array_or_null(domain.sources, source_json)},
          {"holds", array_or_null(std::optional(domain.holds), hold_json)},
          {"readers", array_or_null(std::optional(domain.readers), who_json)},
          {"faults", domain.faults}};
}

std::string as_text(const Description& domain) {
  const auto& [kind, stripe, bounds, refused] = domain.contents;
  std::vector<std::vector<Cells>> tables(1);
  tables[0] = {{"name:", printable(domain.entry.name)},
               {"kind:", std::string(kind)},
               {"stripe:", std::to_string(stripe)},
               {"size:", human_bytes(domain.entry.extent.size)},
               {domain.entry.dataset ? "rows:" : "positions:",
                bounds ? fmt::format("from {} up to {}", bounds->head, bounds->tail) : "?"},
               {"refused:", counted(refused, "row")},
               {"keeps:", domain.limits ? limits_text(*domain.limits) : "?"}};
  tables.push_back({{"COLUMN", "TYPE", "NULLABLE"}});
  for (const Field& field : domain.schema.value_or(Schema()))
    tables.back().push_back({printable(field.name), printable(field.type), field.nullable ? "yes" : "no"});
  tables.push_back({{"SOURCE", "OFFSET"}});
  for (const SourceInfo& source : domain.sources.value_or(std::vector<SourceInfo>()))
    tables.back().push_back({printable(source.name), std::to_string(source.offset)});
  tables.push_back({{"HELD FROM ROW", "SEAT", "HOST", "PID"}});
  for (const auto& [from, who] : domain.holds) {
    Cells& row = tables.back().emplace_back(who_cells(who));
    row.insert(row.begin(), std::to_string(from));
  }
  tables.push_back({{"READER'S SEAT", "HOST", "PID"}});
  for (const inspect::Who& reader : domain.readers) tables.back().push_back(who_cells(reader));
  std::string text;
  for (const std::vector<Cells>& table : tables) {
    if (table.size() > 1)
      text += fmt::format("{}{}\n", text.empty() ? "" : "\n", fmt::join(align(table), "\n"));
  }
  return text;
}

int describe(const DescribeArguments& arguments) {
  const inspect::Region region(arguments.region.path, arguments.region.options);
  const Description domain = describe_domain(region, arguments.name);
  arguments.json ? print_json(as_json(domain)) : print(as_text(domain));
  for (const std::string& fault : domain.faults) complain(fault);
  return domain.faults.empty() ? EX_OK : EX_DATAERR;
}

}  // namespace

Action declare_describe(CLI::App& command) {
  const auto arguments = std::make_shared<DescribeArguments>();
  add_region(command, arguments->region);
  add_domain_name(command, arguments->name);
  add_json_flag(command, arguments->json);
  add_examples(command,
               {"fablock describe /dev/shm/pool events", "fablock describe --json /dev/shm/pool events"});
  return [arguments] { return describe(*arguments); };
}

}  // namespace fablock::cli
