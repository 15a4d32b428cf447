#include "inspect/check.hpp"

#include <fmt/core.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"

namespace fablock::cli {
namespace {

constexpr int kFaultsFound = 1;

struct CheckArguments {
  RegionArguments region;
  // Took 490 ms against 626 by path, and 1,825 against 2,184 through a server. It is off because damaged rows
  // then go unseen. Turn it on for frequent checks of a large region. See journal/command-times.md.
  bool no_rows = false;
  bool json = false;
};

Json to_json(const inspect::Verdict& verdict) {
  Json faults = Json::array();
  for (const inspect::Fault& fault : verdict.faults) {
    faults.push_back({{"part", fault.part},
                      {"domain", fault.domain.empty() ? Json() : Json(fault.domain)},
                      {"message", fault.message}});
  }
  return {{"ok", verdict.faults.empty()}, {"backup", verdict.backup},       {"domains", verdict.domains},
          {"rows", verdict.rows},         {"row_bytes", verdict.row_bytes}, {"faults", faults}};
}

std::string to_text(const inspect::Verdict& verdict) {
  std::string lines;
  for (const inspect::Fault& fault : verdict.faults) {
    lines +=
        printable(fault.part + (fault.domain.empty() ? "" : " of " + fault.domain) + ": " + fault.message) +
        '\n';
  }
  if (verdict.backup) lines += "this is a backup: run `fablock restore` on it before it is used\n";
  return lines + fmt::format("{}: checked {} and {} ({})\n",
                             verdict.faults.empty() ? "ok" : counted(verdict.faults.size(), "fault"),
                             counted(verdict.domains, "domain"), counted(verdict.rows, "row"),
                             human_bytes(verdict.row_bytes));
}

int check(const CheckArguments& arguments) {
  const inspect::Verdict verdict =
      inspect::check_region(arguments.region.path, arguments.region.options,
                            arguments.no_rows ? inspect::Scope::table : inspect::Scope::table_and_rows);
  if (arguments.json) {
    print_json(to_json(verdict));
  } else {
    print(to_text(verdict));
  }
  return verdict.faults.empty() ? EX_OK : kFaultsFound;
}

}  // namespace

Action declare_check(CLI::App& command) {
  const auto arguments = std::make_shared<CheckArguments>();
  add_region(command, arguments->region);
  command.add_flag("--no-rows", arguments->no_rows, "Verify the table alone, without reading any column");
  add_json_flag(command, arguments->json);
  add_examples(command,
               {"fablock check /dev/shm/pool", "fablock check --no-rows --json tcp://127.0.0.1:7411"});
  return [arguments] { return check(*arguments); };
}

}  // namespace fablock::cli
