// One client of the audit. It works on several threads until SIGTERM, and records every call.
#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <latch>
#include <thread>

#include "c_interface.hpp"
#include "workload.hpp"

namespace audit {
namespace {

constexpr int kCannotJoin = 75;

std::atomic<bool> stopping = false;

struct Settings {
  std::string region;
  std::string record;
  std::string host;
  std::string interface = "c++";
  int threads = 2;
  int rest_ms = 20;
  int lease_ms = 0;
  bool streams = false;
};

struct Action {
  std::size_t weight;
  std::function<void()> run;
  bool has_site = false;  // See ambush.hpp.
};

// Bursts keep the locks contended, and the rests between them keep the record small.
// On busy cores a site may not come up for a minute, so one thread seeks out an ambush that has been ordered.
void act(const std::vector<Action>& actions, int rest_ms, bool seeks_ambushes) {
  std::vector<const Action*> all, with_sites;
  for (const Action& action : actions) {
    all.insert(all.end(), action.weight, &action);
    if (action.has_site && seeks_ambushes) with_sites.insert(with_sites.end(), action.weight, &action);
  }
  while (!stopping) {
    const std::vector<const Action*>& deck = Ambush::is_ordered() && !with_sites.empty() ? with_sites : all;
    deck[below(deck.size())]->run();
    if (one_in(16)) std::this_thread::sleep_for(std::chrono::microseconds(below(rest_ms * 2000 + 1)));
  }
}

// The farewell shows that the handles still work, whatever happened to the peer.
void run(const Settings& settings, const std::vector<Action>& actions, const std::function<bool()>& lock_once,
         const std::function<void()>& show_own_work) {
  Call("joined", Json::object()).end("ok");
  // A thread that has shown no work of its own is refused once another has lost a guard.
  std::latch all_shown(settings.threads);
  std::vector<std::jthread> threads(settings.threads);
  for (auto& thread : threads) {
    thread = std::jthread([&, is_first = &thread == threads.data()] {
      show_own_work();
      all_shown.arrive_and_wait();
      act(actions, settings.rest_ms, /*seeks_ambushes=*/is_first);
    });
  }
  threads.clear();
  const Call farewell("farewell", Json::object());
  while (!lock_once()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  farewell.end("ok");
}

void run_cpp(const Settings& settings) {
  const std::chrono::milliseconds lease(settings.lease_ms);
  const auto table = fablock::Table::open(settings.region, {.host = settings.host, .lease = lease}).value();
  Handles handles{table,
                  settings.region,
                  {},
                  {},
                  {},
                  {table.find("account/0").value(), table.find("account/1").value()},
                  table.find("sprint").value(),
                  open_dataset(table)};
  for (std::size_t i = 0; i < kLedgers; ++i) {
    handles.ledgers.push_back(table.find("ledger/" + std::to_string(i)).value());
    handles.mutexes.push_back(make_mutex(handles.ledgers.back()));
  }
  for (std::size_t i = 0; i < kColumns; ++i) {
    handles.columns.push_back(
        fablock::Column(table.find("column/" + std::to_string(i)).value()).independent());
  }
  const auto with = [&](void (*action)(const Handles&)) { return [&handles, action] { action(handles); }; };
  run(
      settings,
      {{60, with(use_ledger)},
       {6, with(pass_ledger_on)},
       {10, with(use_ledgers_together)},
       {6, with(use_mutex)},
       {4, with(use_scratch_domain)},
       {1, with(fork_while_holding)},
       {3, with(sprint)},
       {2, with(note_life)},
       {40, with(append_to_one)},
       {20, with(append_to_several), true},
       {4, with(append_to_doomed_column)},
       {10, with(append_draft)},
       {15, with(follow_column)},
       {1, with(read_without_seat)},
       {30, with(peek_at_ledger)},
       {10, with(transact), true},
       {4, with(sprint_through_accounts)},
       {1, with(grow), true},
       {30, with(ingest)},
       {6, with(follow_dataset)},
       {1, with(archive_dataset), true},
       {settings.streams ? 40U : 5U, with(archive_column)},
       {settings.streams ? 150U : 1U, with(submit_burst)},
       {settings.streams ? 30U : 4U, with(submit_under_guard)}},
      [&] { return scan_dataset(handles) && handles.ledgers.back().lock(kUsualTimeout); },
      [&] { std::ignore = handles.sprint.try_lock(); });
}

void run_c(const Settings& settings) {
  const CPeer peer(settings.region, settings.host);
  run(
      settings, {{2, [&] { peer.use_ledger(); }}, {1, [&] { peer.append(); }}},
      [&] { return peer.lock_once(); }, [] {});
}

int give_up(const std::string& result, const char* message) {
  Call("join", Json::object()).end(result, {{"said", message}});
  return kCannotJoin;
}

}  // namespace
}  // namespace audit

int main(int count, char** words) {
  audit::Settings settings;
  CLI::App app("A client of scripts/audit");
  app.add_option("region", settings.region)->required();
  app.add_option("--record", settings.record, "A file that does not exist yet")->required();
  app.add_option("--host", settings.host)->required();
  app.add_option("--interface", settings.interface)->check(CLI::IsMember({"c++", "c"}));
  app.add_option("--threads", settings.threads, "With none it only scans the dataset")
      ->check(CLI::Range(0, 256));
  app.add_option("--rest-ms", settings.rest_ms, "The mean rest between bursts")->check(CLI::Range(0, 10'000));
  app.add_option("--lease-ms", settings.lease_ms, "By default the region's dead_after");
  app.add_flag("--streams", settings.streams, "Mostly submit, to one hot column");
  CLI11_PARSE(app, count, words);

  std::signal(SIGTERM, [](int) { audit::stopping = true; });
  audit::Ambush::listen();
  audit::start_record(settings.record, settings.interface, settings.host);
  try {
    settings.interface == "c" ? audit::run_c(settings) : audit::run_cpp(settings);
  } catch (const fablock::Error& error) {
    return audit::give_up(std::string(fablock::name(error.code())), error.what());
  } catch (const audit::CannotJoin& error) {
    return audit::give_up(error.result, fablock_error_message());
  }
}
