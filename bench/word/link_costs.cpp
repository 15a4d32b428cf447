// How long each call and each command takes over slow links, in a region with many domains and a few peers.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "fablock/fablock.hpp"
#include "server/server.hpp"
#include "sim/world.hpp"
#include "tests/server/proxy.hpp"
#include "tests/support/temporary.hpp"
#include "wire/url.hpp"

namespace fablock::bench {
namespace {

using namespace std::chrono_literals;
using detail::Duration;
using detail::Time;

constexpr std::size_t kDomains = 4096, kOtherPeers = 7;

struct Settings {
  std::uint32_t stripes = 12, round_trip_us = 2000;
  bool commands = false;

  Duration round_trip() const { return std::chrono::microseconds(round_trip_us); }
  FormatOptions format() const {
    return {
        .peers = 64, .domains = 2 * kDomains, .size = 1ULL << 40, .dead_after = 500ms, .stripes = stripes};
  }
};

void show(std::string_view what, Duration taken) {
  fmt::print("{:<36}{:>9.1f} ms\n", what, std::chrono::duration<double, std::milli>(taken).count());
}

std::vector<std::string> many_names() {
  std::vector<std::string> names;
  while (names.size() < kDomains) names.push_back(std::to_string(names.size()));
  return names;
}

// With three mirrors to a stripe, in virtual time.
void time_calls(const Settings& settings) {
  sim::World world({.servers = {{.round_trip = settings.round_trip(), .mirrors = 3}}});
  world.format(settings.format());
  const auto timed = [&](std::string_view what, const auto& call) {
    const Time start = world.now();
    auto result = call();
    show(what, world.now() - start);
    world.run_for(100ms);
    return result;
  };
  std::vector<Table> others;
  while (others.size() < kOtherPeers) others.push_back(world.start_process().open().value());
  world.run_for(1s);

  std::optional<Table> table = timed("Table::open", [&] { return world.start_process().open().value(); });
  const std::vector<std::string> names = many_names();
  std::vector<Domain> domains = timed("create 4,096 domains", [&] { return table->domains(names).value(); });
  timed("open 4,096 domains", [&] { return others[0].domains(names).value().size(); });
  timed("list", [&] { return table->list().value(); });
  timed("create one", [&] { return bool(table->domain("one")); });
  timed("find", [&] { return bool(others[1].find("one")); });
  timed("remove", [&] { return bool(table->remove("one")); });
  timed("lock", [&] { return domains[0].lock().value(); }).unlock().value();

  std::vector<Column> columns(domains.begin(), domains.begin() + 16);
  const std::vector<std::byte> small(64), large(64 << 10);
  timed("append, a column's first", [&] { return columns[1].append(small); }).value();
  timed("append", [&] { return columns[1].append(small); }).value();
  timed("append 64 KiB", [&] { return columns[1].append(large); }).value();
  timed("submit and wait", [&] { return columns[1].submit(small)->wait().value(); }).value();
  timed("append_all, 16 columns", [&] { return append_all(columns, small); }).value();
  timed("bounds", [&] { return columns[1].bounds(); }).value();
  timed("read", [&] { return columns[1].read(); }).value();
  timed("read_all, 16 columns", [&] { return read_all(columns); }).value();
  timed("truncate_all, 16 columns", [&] { return truncate_all(columns); }).value();
  columns.clear();
  domains.clear();
  timed("remove 4,096 domains", [&] { return table->remove_all(names); }).value();
  timed("close", [&] { return table.reset(), true; });
}

// With a lone server to a stripe, behind a proxy.
void time_commands(const Settings& settings) {
  const test::TemporaryRegion region(settings.format());
  const detail::word::LocalServers servers({.region = region.path(), .threads = 1, .log_bytes = 16 << 20});
  std::deque<test::Proxy> proxies;
  std::string url;
  for (const std::vector<std::string>& stripe : detail::word::parse_url(servers.url()))
    url += (url.empty() ? "tcp://" : ",") + proxies.emplace_back(stripe[0], settings.round_trip()).address();
  std::vector<Table> others;
  while (others.size() < kOtherPeers) others.push_back(Table::open(servers.url()).value());
  const std::vector<Domain> domains = others[0].domains(many_names()).value();
  for (const Domain& domain : domains) Column(domain).append(std::as_bytes(std::span("row"))).value();

  const std::string program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("fablock");
  for (const char* const command :
       {"run $URL 1 -- true", "append $URL 1", "cat $URL 1", "truncate $URL 1", "rm $URL 1", "status $URL",
        "top -n 1 $URL", "metrics $URL", "check $URL", "restore $URL --above 1000"}) {
    const std::string line = fmt::format("URL={}; echo row | '{}' {} > /dev/null", url, program, command);
    const Time start = std::chrono::steady_clock::now();
    if (std::system(line.c_str()) != 0) throw std::runtime_error(line + " failed");  // NOLINT(cert-env33-c)
    show(command, std::chrono::steady_clock::now() - start);
  }
}

}  // namespace
}  // namespace fablock::bench

int main(int count, char** arguments) try {
  fablock::bench::Settings settings;
  CLI::App app("Times each call in the simulator, or each command on loopback, over slow links");
  app.option_defaults()->always_capture_default();
  app.add_option("--servers", settings.stripes, "Stripes")->check(CLI::Range(1, 64));
  app.add_option("--round-trip-us", settings.round_trip_us, "Of each link")->check(CLI::Range(1, 20000));
  app.add_flag("--commands", settings.commands, "Time the commands");
  CLI11_PARSE(app, count, arguments);
  settings.commands ? fablock::bench::time_commands(settings) : fablock::bench::time_calls(settings);
} catch (const std::exception& error) {
  std::ignore = std::fprintf(stderr, "fablock-link-costs: %s\n", error.what());
  return 1;
}
