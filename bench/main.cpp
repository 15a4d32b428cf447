#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "check/accounts.hpp"
#include "fablock/column.hpp"
#include "locks.hpp"
#include "run/machine.hpp"
#include "run/run.hpp"

namespace fablock::bench {
namespace {

enum ExitStatus : std::uint8_t { kPassed, kViolation, kCouldNotRun };

constexpr const char* kFolderOnDisk = "/var/tmp";
constexpr double kSecondsKeptInAMix = 10;  // A follower that is further behind misses rows.

struct Command {
  Settings settings;
  bool json = false;
  bool prepare = false;
  std::vector<std::uint32_t> part;
  std::vector<std::string> merge;
};

// Unlike CLI::Range, it refuses a NaN.
CLI::Validator between(double low, double high) {
  const std::string range = fmt::format("{} to {}", low, high);
  return {[=](const std::string& text) {
            double value = 0;
            const bool fits = CLI::detail::lexical_cast(text, value) && value >= low && value <= high;
            return fits ? std::string() : text + " is not a number from " + range;
          },
          range};
}

void declare_load(CLI::App& app, Settings& settings) {
  const auto add = [&](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->capture_default_str();
  };
  add("--fabric", settings.fabric, "sim, shm, tcp (starts a loopback word server) or tcp://HOST:PORT[,...]")
      ->check([](const std::string& name) {
        const bool known = name == "sim" || name == "shm" || name == "tcp" || name.starts_with("tcp://") ||
                           name.starts_with('/');
        return known ? "" : name + " is not sim, shm, tcp or tcp://HOST:PORT";
      });
  add("--lock", settings.lock, "The lock to measure")->check(CLI::IsMember(lock_names()));
  const std::map<std::string, Api> apis{
      {"lock", Api::lock}, {"append", Api::append}, {"submit", Api::submit}};
  app.add_option_function<std::string>(
         "--api", [=, &settings](const std::string& name) { settings.api = apis.at(name); },
         "How a row is added [lock, or append with several workers]")
      ->check(CLI::IsMember(apis));
  const std::map<std::string, Profile> profiles{
      {"serial", Profile::serial}, {"overlapped", Profile::overlapped}, {"free", Profile::free}};
  app.add_option_function<std::string>(
         "--profile", [=, &settings](const std::string& name) { settings.profile = profiles.at(name); },
         "What an access costs [serial]")
      ->check(CLI::IsMember(profiles));
  app.add_flag("--direct", settings.direct, "With shm, use the processor's flush instructions and no shim")
      ->excludes("--profile");
  add("--peers", settings.peers, "Processes, two to a host")->check(between(1, kMaxPeers));
  add("--workers", settings.workers, "Threads in each peer")->check(between(1, kMaxWorkers));
  add("--domains", settings.domains, "Columns")->check(between(1, kMaxDomains));
  add("--rate", settings.rate, "Appends a second, over all peers")->check(between(0.001, 1e9));
  add("--zipf", settings.zipf, "Skew of the domains' popularity; 0 is uniform")->check(between(0, 10));
  add("--bytes", settings.bytes, "Size of a row")->check(between(0, kMaxRowBytes));
  app.add_option("--seconds", settings.seconds, "Length of the timed load [1 on sim, otherwise 5]")
      ->check(between(1e-6, 86'400));
  add("--warm-up", settings.warm_up, "Seconds of the same load before the timed part")
      ->check(between(0, 86'400));
  add("--seed", settings.seed, "Fixes the load and the faults, and on sim the whole run");
  add("--followers", settings.followers, "Processes that follow every column between them")
      ->check(between(0, 256));
  add("--busy", settings.busy, "Other programs that each want a whole core")->check(between(0, 4096));
  add("--steal", settings.steal_percent, "Percent of each core to take away, in pieces of 2 ms")
      ->check(between(0, 50));
  app.add_flag("--consume", settings.consume,
               "Truncate columns under --api submit too, however short the run");
  app.add_flag("--sources", settings.sources, "Submit through a source for each worker and column");
  app.add_flag("--retain", settings.retain, "Let full columns drop their oldest rows, under --api submit");
  add("--retain-seconds", settings.retain_seconds, "With --retain, drop rows of this age too")
      ->check(between(0, 1e9))
      ->needs("--retain");
  app.add_option("--kept-seconds", settings.kept_seconds,
                 "Seconds of its rows that a column has room for, if it must make room [1, or 10 with --mix]")
      ->check(between(1e-3, 86'400));
  app.add_flag("--mix", settings.mix,
               "Add locks, truncations, other kinds of row, new columns, limits and eight followers")
      ->excludes("--sources", "--followers");
  app.add_option("--double", settings.doubled, "Double the rate between these seconds of the load")
      ->type_name("FROM,TO")
      ->delimiter(',');
  add("--trace", settings.trace, "Replay this CSV file instead of generating a load");
  add("--dead-after-ms", settings.dead_after_ms, "Silence that revokes a peer")->check(between(1, 3'600'000));
  add("--timeout-ms", settings.timeout_ms, "Deadline of each call")->check(between(1, 3'600'000));
  add("--pool-gb", settings.pool_gb, "Size of the sparse region, in GiB")->check(between(1, 65'536));
  add("--column-bytes", settings.column_bytes, "Size of each column; 0 fits it to its traffic")
      ->check(between(0, 1e12));
}

void declare_servers(CLI::App& app, Settings& settings) {
  app.add_option("--servers", settings.stripes, "Stripes, each with its own word servers: with tcp or sim")
      ->capture_default_str()
      ->check(between(1, 64));
  app.add_option("--mirrors", settings.mirrors, "Servers of each stripe")
      ->capture_default_str()
      ->check(CLI::IsMember({1, 3}));
  app.add_option_function<double>(
         "--round-trip-us",
         [&](double microseconds) { settings.round_trip = from_seconds(microseconds / 1e6); },
         "With sim, run the real word client and servers so far apart [100 with --servers or --mirrors]")
      ->check(between(1, 1e6));
  app.add_flag("--no-stewards", settings.no_stewards, "Start no stewards beside the servers");
  app.add_flag("--durable", settings.durable, "Have the servers wait for their disks");
}

void complete_servers(const CLI::App& app, Settings& settings) {
  const bool shaped = app.count("--servers") + app.count("--mirrors") != 0;
  if (shaped && settings.fabric != "tcp" && !settings.simulated()) {
    throw CLI::ValidationError("--servers and --mirrors need --fabric tcp or sim");
  }
  if (settings.round_trip != Duration{} && !settings.simulated()) {
    throw CLI::ValidationError("--round-trip-us needs --fabric sim");
  }
  if (shaped && settings.simulated() && settings.round_trip == Duration{}) {
    settings.round_trip = std::chrono::microseconds(100);
  }
  if (app.count("--dead-after-ms") == 0) {
    const auto many_trips = std::chrono::ceil<std::chrono::milliseconds>(100 * settings.round_trip);
    settings.dead_after_ms = std::max<std::uint32_t>(settings.dead_after_ms, many_trips.count());
  }
  if (std::ranges::count(settings.faults, Fault::server) != 0 && settings.mirrors == 1) {
    throw CLI::ValidationError("--faults server needs --mirrors 3");
  }
  if (std::ranges::count(settings.faults, Fault::steward) != 0 && !settings.starts_stewards()) {
    throw CLI::ValidationError("--faults steward needs --fabric tcp, with its stewards");
  }
  if (settings.lock == "ticket" || settings.lock == "home") {
    if (settings.round_trip != Duration{})
      throw CLI::ValidationError("--lock " + settings.lock + " cannot use word servers");
  }
}

void declare_faults(CLI::App& app, Settings& settings) {
  const std::map<std::string, Fault> kinds{{"kill", Fault::kill},
                                           {"pause", Fault::pause},
                                           {"restart", Fault::restart},
                                           {"server", Fault::server},
                                           {"steward", Fault::steward}};
  app.add_option_function<std::vector<std::string>>(
         "--faults",
         [=, &settings](const std::vector<std::string>& names) {
           for (const std::string& name : names) settings.faults.push_back(kinds.at(name));
         },
         "Kinds of fault, which take turns")
      ->delimiter(',')
      ->check(CLI::IsMember(kinds));
  app.add_option("--fault-rate", settings.fault_rate, "Faults a second, of all kinds, on this machine")
      ->capture_default_str()
      ->check(between(0.001, 1000));
  app.add_option("--kill-half-at", settings.kill_half_at,
                 "Kill and restart every second peer, so many seconds into the load")
      ->check(between(0.001, 86'400))
      ->excludes("--trace");
  app.add_option("--pause-ms", settings.pause_ms, "Length of a pause")
      ->capture_default_str()
      ->check(between(0, 3'600'000));
}

void declare_rest(CLI::App& app, Command& command) {
  Settings& settings = command.settings;
  CLI::Option* history = app.add_option("--history", settings.history, "Write every call and result here");
  app.add_flag("--json", command.json, "Print one JSON object");
  app.add_flag("--progress", settings.progress, "Print a line each second to standard error");
  app.add_option("--directory", settings.directory,
                 "Where the region is made [/dev/shm, or /var/tmp with --durable]");
  CLI::Option* prepare = app.add_flag("--prepare", command.prepare, "Make the columns for a run in parts");
  CLI::Option* part = app.add_option("--part", command.part, "Run part I of N, counting from 0")
                          ->type_name("I/N")
                          ->delimiter('/')
                          ->expected(2)
                          ->excludes(prepare);
  app.add_option("--patience", settings.patience_s, "Seconds that a part waits for the others")
      ->capture_default_str()
      ->check(between(0.001, 86'400));
  app.add_option("--merge", command.merge, "Check the parts' histories against the columns")
      ->type_name("FILE")
      ->excludes(prepare, part, history);
  app.add_flag("--allow-lost-parts", settings.allow_lost_parts,
               "Merge though a history is missing or cut short");
}

void complete_region(const CLI::App& app, Settings& settings) {
  if (settings.direct && settings.fabric != "shm") throw CLI::ValidationError("--direct needs --fabric shm");
  if (settings.durable && settings.starts_servers() && app.count("--directory") == 0) {
    settings.directory = kFolderOnDisk;
    if (is_in_memory(settings.directory)) {
      throw CLI::ValidationError("--durable needs a disk, and " + settings.directory +
                                 " is in memory: give --directory");
    }
  }
  if (settings.atomic() && (settings.fabric != "shm" || settings.api != Api::submit ||
                            !settings.trace.empty() || !settings.faults.empty())) {
    throw CLI::ValidationError("--lock atomic needs --fabric shm --api submit, with no trace and no faults");
  }
}

void complete_mix(const CLI::App& app, Settings& settings) {
  if (app.count("--api") == 0) settings.api = Api::submit;
  if (app.count("--kept-seconds") == 0) settings.kept_seconds = kSecondsKeptInAMix;
  settings.retain = true;
  if (settings.simulated() || settings.api != Api::submit || settings.lock != "fablock" || settings.consume ||
      !settings.trace.empty()) {
    throw CLI::ValidationError(
        "--mix needs --fabric shm or tcp, and --api submit with no other --lock, --consume or --trace");
  }
}

void complete(const CLI::App& app, Command& command) {
  Settings& settings = command.settings;
  if (app.count("--seconds") == 0 && !settings.simulated()) settings.seconds = 5;
  if (app.count("--peers") == 0 && !settings.trace.empty()) settings.peers = 0;
  if (settings.mix) complete_mix(app, settings);
  if (app.count("--api") == 0 && !settings.mix && settings.workers > 1) settings.api = Api::append;
  if ((settings.busy != 0 || settings.steal_percent != 0) && settings.simulated()) {
    throw CLI::ValidationError("--busy and --steal need real processes: give --fabric shm or tcp");
  }
  if (settings.followers != 0 && settings.fabric == "sim")
    throw CLI::ValidationError("--followers needs real processes: give --fabric shm or tcp");
  if (settings.sources && (settings.api != Api::submit || settings.atomic()))
    throw CLI::ValidationError("--sources needs --api submit, and a real lock");
  complete_servers(app, settings);
  complete_region(app, settings);
  if (settings.makes_region()) settings.room_bytes = spare_bytes_in(settings.directory) / settings.mirrors;
  const bool served = settings.fabric.starts_with("tcp://");
  const bool by_path = settings.fabric.starts_with('/');
  if (by_path && !command.prepare) throw CLI::ValidationError("--fabric takes a path only with --prepare");
  if (settings.retain && (settings.api != Api::submit || settings.consume || !settings.trace.empty()))
    throw CLI::ValidationError("--retain needs --api submit, and no --consume or --trace");
  if (!command.merge.empty() && settings.api == Api::submit) {
    throw CLI::ValidationError("--api submit needs no --merge: part 0 prints the whole run's results");
  }
  if ((command.prepare || !command.part.empty() || !command.merge.empty()) && !served && !by_path) {
    throw CLI::ValidationError("--prepare, --part and --merge need --fabric tcp://HOST:PORT");
  }
  if (served && settings.lock != "fablock") {
    throw CLI::ValidationError("a running word server's table is formatted for --lock fablock");
  }
  settings.only_prepares = command.prepare;
  if (command.prepare) settings.parts = 1;
  if (command.part.empty()) return;
  settings.part = command.part[0];
  settings.parts = command.part[1];
  if (settings.parts > kMaxParts || settings.part >= settings.parts ||
      (settings.peers != 0 && 2 * (settings.parts - 1) >= settings.peers)) {
    throw CLI::ValidationError("--part I/N needs I below N, and two peers for each part");
  }
}

int run(const Command& command) {
  const Plan plan(command.settings);
  if (command.prepare) return prepare_parts(plan), kPassed;
  const Results results = !command.merge.empty()        ? merge_parts(plan, command.merge)
                          : plan.settings().simulated() ? run_simulated(plan)
                                                        : run_processes(plan);
  const nlohmann::ordered_json report = to_json(plan.settings(), results);
  fmt::print("{}", command.json ? report.dump() + "\n" : to_text(report));
  return results.verdict.violations() == 0 ? kPassed : kViolation;
}

}  // namespace
}  // namespace fablock::bench

int main(int count, char** arguments) {
  using namespace fablock::bench;
  CLI::App app("Appends to shared columns under a lock, measures the waits and checks every answer",
               "fablock-bench");
  app.option_defaults()->take_last();
  Command command;
  declare_load(app, command.settings);
  declare_servers(app, command.settings);
  app.option_defaults()->multi_option_policy(CLI::MultiOptionPolicy::Throw);
  declare_faults(app, command.settings);
  declare_rest(app, command);
  try {
    app.parse(count, arguments);
    complete(app, command);
    return run(command);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kPassed : kCouldNotRun;
  } catch (const std::exception& error) {
    fmt::print(stderr, "fablock-bench: {}\n", error.what());
    return kCouldNotRun;
  }
}
