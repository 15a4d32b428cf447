#include <fmt/format.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "fabric/direct/self_test.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

using detail::SelfTestReport;

constexpr int kFailed = 1;

struct SelfTestArguments {
  std::string region;
  bool first = false;
  bool second = false;
  detail::SelfTestOptions options;
  std::chrono::nanoseconds patience = options.patience;
  bool json = false;
};

Json to_json(const SelfTestReport& report) {
  Json checks = Json::array();
  for (const auto& check : report.checks) {
    checks.push_back({{"name", check.name}, {"trials", check.trials}, {"violations", check.violations}});
  }
  return {{"ok", report.passed()},
          {"coherent", report.coherent},
          {"instructions", report.instructions},
          {"read_ns", report.read_time.count()},
          {"write_ns", report.write_time.count()},
          {"checks", checks}};
}

std::string to_text(const SelfTestReport& report) {
  std::vector<Cells> rows{{"CHECK", "TRIALS", "VIOLATIONS"}};
  for (const auto& check : report.checks) {
    rows.push_back({check.name, std::to_string(check.trials), std::to_string(check.violations)});
  }
  return fmt::format(
      "{}\n\nWith {}, a line takes {} ns to read and {} ns to write.\n{}{}\n", fmt::join(align(rows), "\n"),
      report.instructions, report.read_time.count(), report.write_time.count(),
      report.coherent
          ? "No read was ever stale: the two sides share a coherent cache, so a pass says little.\n"
          : "",
      report.passed() ? "passed" : "FAILED: do not use this memory for a lock table");
}

int self_test(SelfTestArguments& arguments) {
  if (!arguments.first && !arguments.second)
    detail::fail(Errc::invalid_argument, "give --first on one host and --second on the other");
  arguments.options.first = arguments.first;
  arguments.options.patience = std::chrono::ceil<std::chrono::milliseconds>(arguments.patience);
  const SelfTestReport report = detail::self_test(arguments.region, arguments.options);
  if (arguments.json) {
    print_json(to_json(report));
  } else {
    print(to_text(report));
  }
  return report.passed() ? EX_OK : kFailed;
}

}  // namespace

Action declare_self_test(CLI::App& command) {
  const auto arguments = std::make_shared<SelfTestArguments>();
  command.add_option("REGION", arguments->region, "A region made with --fabric direct")->required();
  CLI::Option* first = command.add_flag("--first", arguments->first, "Give this on one host");
  command.add_flag("--second", arguments->second, "Give this on the other")->excludes(first);
  command.add_option("--rounds", arguments->options.rounds, "Trials of each check")
      ->transform(whole_number())
      ->capture_default_str();
  add_seconds(command, "-w,--wait", arguments->patience, "How long to wait for the other host (default: 60)");
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock self-test /dev/dax0.0 --first     # on one host",
                         "fablock self-test /dev/dax0.0 --second    # on another"});
  return [arguments] { return self_test(*arguments); };
}

}  // namespace fablock::cli
