#include "inspect/consumers.hpp"

#include <fmt/format.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"

namespace fablock::cli {
namespace {

using inspect::ConsumerLag;
using inspect::CursorLag;
using State = CursorLag::State;

struct ConsumersArguments {
  RegionArguments region;
  std::string name;
  bool json = false;
};

Json as_json(const ConsumerLag& consumer, bool with_cursors) {
  Json json{{"name", consumer.name},
            {"domains", consumer.cursors.size()},
            {"lag_bytes", consumer.lag_bytes},
            {"lag_rows", consumer.lag_rows},
            {"retention_used", consumer.retention_used},
            {"at_risk", consumer.count(State::at_risk)},
            {"overtaken", consumer.count(State::overtaken)},
            {"missing", consumer.count(State::missing)},
            {"fault", consumer.fault.empty() ? Json() : Json(consumer.fault)}};
  if (!with_cursors) return json;
  Json& cursors = json["cursors"] = Json::array();
  for (const CursorLag& cursor : consumer.cursors) {
    cursors.push_back({{"name", cursor.name},
                       {"next", cursor.next},
                       {cursor.is_dataset ? "lag_rows" : "lag_bytes", cursor.lag},
                       {"retention_used", cursor.retention_used},
                       {"state", name(cursor.state)}});
  }
  return json;
}

std::string percent(double ratio) { return fmt::format("{:.0f}%", 100 * ratio); }

// It names the worst of those in each state.
std::vector<std::string> warnings_for(const ConsumerLag& consumer) {
  constexpr std::array kTroubles{std::pair{State::overtaken, "has lost rows that it had not committed in"},
                                 std::pair{State::at_risk, "will soon lose unread rows to retention in"},
                                 std::pair{State::missing, "follows what is removed or damaged:"}};
  std::vector<std::string> lines;
  for (const auto& [state, trouble] : kTroubles) {
    const std::size_t count = consumer.count(state);
    if (count == 0) continue;
    const auto rank = [wanted = state](const CursorLag& cursor) {
      return std::pair(cursor.state == wanted, cursor.retention_used);
    };
    lines.push_back(fmt::format("! {} {} '{}'{}", consumer.name, trouble,
                                printable(std::ranges::max_element(consumer.cursors, {}, rank)->name),
                                count > 1 ? fmt::format(" and {} more", count - 1) : ""));
  }
  return lines;
}

std::string as_text(std::span<const ConsumerLag> consumers, bool with_cursors) {
  std::vector<Cells> table{{"CONSUMER", "DOMAINS", "LAG IN COLUMNS", "LAG IN DATASETS", "RETENTION USED"}};
  for (const ConsumerLag& consumer : consumers) {
    table.push_back({consumer.name, std::to_string(consumer.cursors.size()), human_bytes(consumer.lag_bytes),
                     counted(consumer.lag_rows, "row"), percent(consumer.retention_used)});
  }
  std::vector<std::string> lines = align(table);
  if (with_cursors) {
    table = {{"DOMAIN", "NEXT", "LAG", "RETENTION USED", "STATE"}};
    for (const CursorLag& cursor : consumers.front().cursors) {
      table.push_back({printable(cursor.name), std::to_string(cursor.next),
                       cursor.is_dataset ? counted(cursor.lag, "row") : human_bytes(cursor.lag),
                       percent(cursor.retention_used), std::string(name(cursor.state))});
    }
    lines.emplace_back();
    std::ranges::move(align(table), std::back_inserter(lines));
  }
  for (const ConsumerLag& consumer : consumers)
    std::ranges::move(warnings_for(consumer), std::back_inserter(lines));
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

int list_consumers(const ConsumersArguments& arguments) {
  const inspect::Region region(arguments.region.path, arguments.region.options);
  std::vector<std::string> faults;
  const std::vector<ConsumerLag> consumers =
      read_consumers(region, list_domains(*region.fabric, region.layout, &faults), arguments.name);
  const bool is_one = !arguments.name.empty();
  if (is_one && consumers.empty() && faults.empty())
    detail::fail(Errc::not_found, "there is no consumer named '", printable(arguments.name), "'");
  if (arguments.json) {
    Json all = Json::array();
    for (const ConsumerLag& consumer : consumers) all.push_back(as_json(consumer, is_one));
    print_json({{"consumers", all}});
  } else {
    print(as_text(consumers, is_one && !consumers.empty()));
  }
  for (const ConsumerLag& consumer : consumers) {
    if (!consumer.fault.empty()) faults.push_back(consumer.fault);
  }
  std::ranges::for_each(faults, complain);
  return faults.empty() ? EX_OK : EX_DATAERR;
}

}  // namespace

Action declare_consumers(CLI::App& command) {
  const auto arguments = std::make_shared<ConsumersArguments>();
  add_region(command, arguments->region);
  command.add_option("NAME", arguments->name, "Show only this consumer, with each of its cursors")
      ->type_name("");
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock consumers /dev/shm/pool", "fablock consumers --json /dev/shm/pool"});
  return [arguments] { return list_consumers(*arguments); };
}

}  // namespace fablock::cli
