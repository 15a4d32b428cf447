#include "cli/command.hpp"

#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <charconv>
#include "fabric/locate.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"
#include "table/assemble.hpp"
#include "wire/url.hpp"

namespace fablock::cli {
namespace {

// Takes the zeros off the front of a word's number, which CLI11 would read as octal. Gives the number and
// what follows it, or nothing if the word starts with none.
std::optional<std::pair<std::uint64_t, std::string>> take_decimal(std::string& word) {
  word.erase(0, word.find_first_not_of(' '));
  if (word.starts_with('+')) word.erase(0, 1);
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(word.c_str(), word.c_str() + word.size(), number);
  if (error != std::errc{}) return std::nullopt;
  const std::string rest(end);
  word = std::to_string(number) + rest;
  return std::pair(number, rest);
}

std::string check_size(std::string& word) {
  const auto found = take_decimal(word);
  if (found && found->second.find_first_of("0123456789") == std::string::npos) return {};
  return fmt::format("needs a whole number, which may end in K, M, G or T, not '{}'", word);
}

bool is_address(const std::string& word) {
  return bool(detail::attempt([&] { return detail::word::split_address(word); }));
}

std::string check_region(const std::string& word) {
  if (word.find('/') != std::string::npos || !is_address(word) || access(word.c_str(), F_OK) == 0) return {};
  return fmt::format("there is no file '{0}'. For a server, write tcp://{0}", word);
}

}  // namespace

void allow_many_connections() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Deadline deadline_after(const Patience& patience) {
  return patience ? Deadline(*patience).from(Deadline::Clock::now()) : Deadline::never();
}

OpenOptions joining_by(const RegionArguments& region, Deadline deadline) {
  // Joining always takes a few heartbeats, which even -n must allow for.
  constexpr std::chrono::seconds kLeastWaitToJoin{1};
  const auto now = Deadline::Clock::now();
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline.from(now) - now);
  OpenOptions options = region.options;
  options.join_timeout = std::clamp<std::chrono::milliseconds>(left, kLeastWaitToJoin, options.join_timeout);
  return options;
}

Table open_as_tool(const RegionArguments& region, Deadline deadline) {
  const OpenOptions options = joining_by(region, deadline);
  return open_table(detail::system_platform(), detail::open_pool(region.path, options),
                    detail::default_protocol(), options, /*is_tool=*/true);
}

void add_region(CLI::App& command, RegionArguments& region) {
  command.add_option("REGION", region.path, "A path, tcp://HOST:PORT[,...], or tcp://A+B+C for mirrors")
      ->required()
      ->check(CLI::Validator(check_region, ""));
  command
      .add_option("--secret-file", region.options.secret_file,
                  "The secret shared with a word server (default: $FABLOCK_SECRET_FILE)")
      ->type_name("FILE");
  command.add_option("--host", region.options.host, "This host's label (default: the machine's name)")
      ->type_name("HOST");
  command
      .add_option("--fence-command", region.options.fence_command,
                  "Direct only: cuts a host off (default: $FABLOCK_FENCE_COMMAND)")
      ->type_name("SCRIPT");
}

void add_domain_name(CLI::App& command, std::string& name) {
  command.add_option("NAME", name, "The domain")->required();
}

void add_command_words(CLI::App& command, const std::string& description) {
  const auto misplaced = [](const std::string& word) {
    return fmt::format("the command goes after two dashes: -- {} ...", word);
  };
  command.add_option("COMMAND")
      ->description("After --, " + description)
      ->expected(0, -1)
      ->allow_extra_args()
      ->check(CLI::Validator(misplaced, ""));
}

void add_patience(CLI::App& command, Patience& patience) {
  command
      .add_option_function<double>(
          "-w,--wait,--timeout", [&patience](double seconds) { patience.emplace(seconds); },
          "Give up if the lock is not granted in this time")
      ->check(number_between(0, 1e9))
      ->type_name("SECONDS");
}

void add_position(CLI::App& command, const std::string& name, std::optional<std::uint64_t>& position,
                  const std::string& description) {
  command.add_option(name, position, description)->transform(whole_number(UINT64_MAX))->type_name("POSITION");
}

void add_seconds(CLI::App& command, const std::string& name, std::chrono::nanoseconds& duration,
                 const std::string& description) {
  const auto store = [&duration](double seconds) {
    duration = std::chrono::round<std::chrono::nanoseconds>(std::chrono::duration<double>(seconds));
  };
  command.add_option_function<double>(name, store, description)
      ->check(number_between(0, 1e6))
      ->type_name("SECONDS");
}

CLI::Validator whole_number(std::uint64_t most) {
  const auto complaint = [most](std::string& word) {
    const auto found = take_decimal(word);
    const bool good = found && found->first <= most && found->second.empty();
    return good ? std::string() : fmt::format("needs a whole number from 0 to {}, not '{}'", most, word);
  };
  return {complaint, ""};
}

CLI::Validator number_between(double least, double most) {
  const auto complaint = [least, most](const std::string& word) {
    char* end = nullptr;
    const double number = std::strtod(word.c_str(), &end);
    const bool good = !word.empty() && *end == '\0' && number >= least && number <= most;
    return good ? std::string()
                : fmt::format("needs a number from {} to {:.0f}, not '{}'", least, most, word);
  };
  return {complaint, ""};
}

CLI::Validator host_and_port() {
  const auto complaint = [](const std::string& word) {
    return is_address(word) ? std::string()
                            : fmt::format("needs HOST:PORT, such as 127.0.0.1:9100, not '{}'", word);
  };
  return {complaint, ""};
}

void add_json_flag(CLI::App& command, bool& json) { command.add_flag("--json", json, "Report as JSON"); }

CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& bytes,
                             const std::string& description) {
  return command.add_option(name, bytes, description)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->transform(CLI::Validator(check_size, ""))  // The last transform runs first.
      ->type_name("BYTES[K|M|G|T]");
}

void add_examples(CLI::App& command, std::initializer_list<std::string_view> examples) {
  std::string footer = "Examples:";
  for (const std::string_view example : examples) footer.append("\n  ").append(example);
  command.footer(footer);
}

}  // namespace fablock::cli
