#include "service/service.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "platform/fail.hpp"
#include "run/machine.hpp"

namespace fablock::bench::service {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr std::array kCounts{&Outcome::missed, &Outcome::acknowledged, &Outcome::grants, &Outcome::verified,
                             &Outcome::violations};
constexpr std::array kTimes{&Outcome::commit, &Outcome::first_second};

json to_json(const Outcome& outcome) {
  json sent{{"rows", outcome.rows}, {"last_ns", outcome.last.count()}};
  for (const auto count : kCounts) sent["counts"].push_back(outcome.*count);
  for (const auto times : kTimes) sent["times"].push_back((outcome.*times).counts());
  return sent;
}

void add(Outcome& all, const json& sent) {
  for (std::size_t each = 0; const auto count : kCounts)
    all.*count += sent.at("counts").at(each++).get<std::uint64_t>();
  for (std::size_t each = 0; const auto times : kTimes) {
    for (const json& entry : sent.at("times").at(each++)) (all.*times).add(entry.at(0), entry.at(1));
  }
  all.rows.resize(std::max(all.rows.size(), sent.at("rows").size()));
  for (std::size_t column = 0; const json& rows : sent.at("rows"))
    all.rows[column++] += rows.get<std::uint64_t>();
  all.last = std::max(all.last, Duration(sent.at("last_ns").get<std::int64_t>()));
}

class Run {
 public:
  Run(const Plan& plan, Service& service) : plan_(plan), settings_(plan.settings()), service_(service) {}

  void load() {
    for (std::uint32_t peer = 0; peer < settings_.peers; ++peer) {
      if (settings_.runs_here(peer)) senders_.push_back(service_.connect(peer));
    }
    meet("ready");
    const Time start = Clock::now() + std::chrono::milliseconds(100);
    const Duration before = own_processor_time();
    with_each_sender([&](Sender& sender) { return sender.run(start), Outcome(); });
    const Duration spent = own_processor_time() - before;
    meet("done");
    Outcome mine;
    for (const Outcome& outcome : with_each_sender(&Sender::check)) add(mine, to_json(outcome));
    service_.post(json{{"outcome", to_json(mine)}, {"processor_ns", spent.count()}}.dump());
  }

  nlohmann::ordered_json report() {
    const std::uint64_t first = meetings_++ * settings_.parts;
    await_parts();
    Outcome all;
    double processor_ns = 0;
    for (std::uint32_t part = 0; part < settings_.parts; ++part) {
      const json sent = json::parse(service_.read(first + part));
      processor_ns += sent.at("processor_ns").get<double>();
      add(all, sent.at("outcome"));
    }
    service_.check_all(all);
    const auto appends = static_cast<double>(all.commit.count() - all.missed);
    const double seconds =
        std::max(settings_.seconds, std::chrono::duration<double>(all.last - plan_.warm_up()).count());
    return {{"seconds", settings_.seconds},
            {"appends_per_s", std::round(appends / seconds)},
            {"grants_per_s", std::round(all.grants / (settings_.warm_up + seconds))},
            {"timeouts", all.missed},
            {"commit_p50_us", all.commit.quantile(0.5) / 1e3},
            {"commit_p99_us", all.commit.quantile(0.99) / 1e3},
            {"commit_p999_us", all.commit.quantile(0.999) / 1e3},
            {"commit_max_us", all.commit.max() / 1e3},
            {"first_second_p99_us", all.first_second.quantile(0.99) / 1e3},
            {"cpu_us_per_append", processor_ns / 1e3 / std::max<double>(all.acknowledged, 1)},
            {"acknowledged", all.acknowledged},
            {"appends_verified", all.verified},
            {"violations", all.violations}};
  }

 private:
  std::vector<Outcome> with_each_sender(const std::function<Outcome(Sender&)>& work) {
    std::vector<std::future<Outcome>> running;
    running.reserve(senders_.size());
    for (const auto& sender : senders_)
      running.push_back(std::async(std::launch::async, work, std::ref(*sender)));
    std::vector<Outcome> outcomes;
    outcomes.reserve(running.size());
    for (std::future<Outcome>& each : running) outcomes.push_back(each.get());
    return outcomes;
  }

  void meet(const std::string& word) {
    if (service_.post(word) > ++meetings_ * settings_.parts) {
      detail::fail(Errc::already_exists, "these servers have had a run with this --seed");
    }
    await_parts();
  }

  void await_parts() {
    const Time give_up = Clock::now() + from_seconds(settings_.patience_s);
    while (service_.posted() < meetings_ * settings_.parts) {
      if (Clock::now() > give_up) detail::fail(Errc::timeout, "a part of the run has not been heard from");
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }

  const Plan& plan_;
  const Settings& settings_;
  Service& service_;
  std::vector<std::unique_ptr<Sender>> senders_;
  std::uint64_t meetings_ = 0;
};

int run(CLI::App& app, int count, char** arguments, const Connect& connect) {
  Options options;
  Settings& settings = options.settings;
  std::string password_file;
  std::pair<std::uint32_t, std::uint32_t> part{0, 1};
  app.add_option("--shards", options.shards, "Their addresses, as HOST:PORT,...")->delimiter(',')->required();
  app.add_option("--password-file", password_file, "Its first word")->check(CLI::ExistingFile);
  app.add_option("--part", part, "Run part I/N; part 0 prints the whole run's results")->delimiter('/');
  app.option_defaults()->always_capture_default()->take_last();
  app.add_option("--zipf", settings.zipf, "Skew of the columns' popularity")->check(CLI::NonNegativeNumber);
  app.add_option("--warm-up", settings.warm_up, "Seconds of load before the timed part")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--seed", settings.seed, "Fixes the load, and names what it makes in the servers");
  for (CLI::Option* option :
       {app.add_option("--peers", settings.peers, "Threads, each with its own connections"),
        app.add_option("--domains", settings.domains, "Columns"),
        app.add_option("--rate", settings.rate, "Appends a second, over all peers"),
        app.add_option("--bytes", settings.bytes, "Size of a row"),
        app.add_option("--seconds", settings.seconds, "Length of the timed load"),
        app.add_option("--patience", settings.patience_s, "Seconds to wait for a server or a part")}) {
    option->check(CLI::PositiveNumber);
  }
  CLI11_PARSE(app, count, arguments);
  std::tie(settings.part, settings.parts) = part;
  if (settings.part >= settings.parts) detail::fail(Errc::invalid_argument, "--part I/N needs I below N");
  std::ifstream(password_file) >> options.password;

  prctl(PR_SET_TIMERSLACK, 1);
  const Plan plan(settings);
  const std::unique_ptr<Service> service = connect(plan, options);
  Run run(plan, *service);
  run.load();
  if (settings.part != 0) return 0;
  const nlohmann::ordered_json report = run.report();
  fmt::print("{}\n", report.dump());
  return report.at("violations") == 0 ? 0 : 1;
}

}  // namespace

void Outcome::add_row(const Plan& plan, Duration intended, Duration ended, bool committed) {
  acknowledged += committed ? 1 : 0;
  if (committed) last = std::max(last, ended);
  if (intended < std::chrono::seconds(1)) first_second.add(ended - intended);
  if (intended < plan.warm_up()) return;
  commit.add(ended - intended);
  missed += committed ? 0 : 1;
}

int main(CLI::App& app, int count, char** arguments, const Connect& connect) {
  try {
    return run(app, count, arguments, connect);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", app.get_name(), error.what());
    return 2;
  }
}

}  // namespace fablock::bench::service
