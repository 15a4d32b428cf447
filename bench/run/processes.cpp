// This process collects and checks. One child directs, and forks the peers and any servers from an
// address space that stays small.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "fabric/locate.hpp"
#include "fabric/mapped/mapped_pool.hpp"
#include "locks.hpp"
#include "platform/system.hpp"
#include "run/collector.hpp"
#include "run/followers.hpp"
#include "run/gather.hpp"
#include "run/machine.hpp"
#include "run/neighbours.hpp"
#include "run/real_cluster.hpp"
#include "run/run.hpp"
#include "run/server_meter.hpp"
#include "server/server.hpp"
#include "table/assemble.hpp"

namespace fablock::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kCollectEvery = std::chrono::milliseconds(1);
constexpr std::size_t kAuditThreadsOverANetwork = 16;
constexpr std::size_t kLastAuditThreadsOverANetwork = 128;

volatile std::sig_atomic_t interrupted = 0;

struct MachineTime {
  std::uint64_t all = 0;
  std::uint64_t stolen = 0;  // By the hypervisor.
};

MachineTime machine_time() {
  std::ifstream stat("/proc/stat");
  stat.ignore(std::string_view("cpu").size());
  MachineTime time;
  // Steal is the eighth kind of time, and the last that no other includes.
  for (int kind = 0; kind < 8 && stat >> time.stolen; ++kind) time.all += time.stolen;
  return time;
}

// A second or so of events for each worker.
std::size_t log_capacity(const Settings& settings) {
  return std::clamp<std::size_t>((1U << 19) / settings.peers / settings.workers, 512, 1U << 15);
}

// One process serves every stripe, and gives the board its URL.
void start_lone_servers(Board& board, const Cores& cores) {
  start_child(board, [&] {
    become_server(board, cores);
    const detail::word::LocalServers servers({.region = std::string(board.signals().made.get()),
                                              .memory = !board.settings.durable,
                                              .has_steward = board.settings.starts_stewards()});
    board.signals().region.set(servers.url());
    for (;;) pause();
  });
}

class Session {
 public:
  explicit Session(const Plan& plan)
      : board(plan, Clock::now(), log_capacity(plan.settings())), locks_(plan) {
    board.signals().counters.add_time("plan_ns", Clock::now() - board.origin);
    for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { interrupted = 1; });
  }
  Session(const Session&) = delete;
  ~Session() {
    if (director_ != 0) kill_and_reap(director_);
    std::error_code ignored;
    if (!folder_.empty()) std::filesystem::remove_all(folder_, ignored);
  }

  // It forks, so it comes before anything that starts a thread.
  void start(const std::function<void(Director&)>& direct) {
    director_ = start_child(board, [&] {
      cores_.join_harness();
      Board::Signals& signals = board.signals();
      while (signals.made.get().empty()) std::this_thread::sleep_for(kCollectEvery);
      RealStewards stewards(board, cores_);
      std::optional<RealMirrors> own;
      RealMirrors* const mirrors =
          board.settings.mirrors > 1 ? &own.emplace(board, cores_, std::string(signals.made.get()), stewards)
                                     : nullptr;
      RealCluster cluster(board, locks_, cores_, mirrors, stewards);
      // At its first start a mirror fills its log with zeros.
      for (std::uint32_t stripe = 0; own && stripe < board.settings.stripes; ++stripe) {
        while (!own->leader_if_whole(stripe)) cluster.wait_until(Clock::now() + kCollectEvery);
      }
      if (own || !board.settings.starts_servers()) {
        signals.region.set(own ? own->url() : signals.made.get());
      } else {
        start_lone_servers(board, cores_);
        while (signals.region.get().empty()) cluster.wait_until(Clock::now() + kCollectEvery);
      }
      if (board.settings.starts_stewards()) stewards.start_all(std::string(signals.region.get()));
      Director director(board, cluster, mirrors);
      direct(director);
      signals.directed = true;
      for (;;) pause();  // The audit still needs the servers.
    });
    cores_.join_peers();
    const Time began = Clock::now();
    board.signals().made.set(provide_region());
    board.signals().counters.add_time("region_ns", Clock::now() - began);
    cores_.join_harness();
    while (board.signals().region.get().empty() && !directed()) std::this_thread::sleep_for(kCollectEvery);
  }

  std::shared_ptr<detail::Pool> open() const {
    // Servers that were started together with the run may not be up yet.
    const bool waits = board.settings.parts != 0 || board.settings.mirrors > 1;
    for (const Time give_up = Clock::now() + from_seconds(board.settings.patience_s);;) {
      auto pool =
          detail::attempt([&] { return detail::open_pool(std::string(board.signals().region.get()), {}); });
      if (!pool.is(Errc::unavailable) || !waits || Clock::now() > give_up) return *pool;
      std::this_thread::sleep_for(100 * kCollectEvery);
    }
  }

  // Over a network they mostly wait.
  std::size_t audit_threads() const {
    return board.settings.networked() ? kAuditThreadsOverANetwork : cores_.for_harness();
  }
  // The peers have gone, so their cores are free.
  std::size_t free_all_audit_threads() const {
    cores_.join_all();
    return board.settings.networked() ? kLastAuditThreadsOverANetwork : cores_.count();
  }

  void collect_until_done(Collector& collector) {
    std::optional<MachineTime> before;
    while (!directed()) {
      if (!before && board.loading()) before = machine_time();
      collector.collect();
      std::this_thread::sleep_for(board.settings.parts == 0 ? kCollectEvery : 5 * kCollectEvery);
    }
    if (!before) return;
    const MachineTime after = machine_time();
    board.signals().counters.add("machine_ticks", after.all - before->all);
    board.signals().counters.add("stolen_ticks", after.stolen - before->stolen);
  }

  void join_peers() const { cores_.join_peers(); }
  void finish_following(Results& results) { followers_.finish(results); }

  Board board;

 private:
  std::string provide_region() {
    const Settings& settings = board.settings;
    if (!settings.makes_region()) return settings.fabric;

    std::string folder = settings.directory + "/fablock-bench-XXXXXX";
    if (mkdtemp(folder.data()) == nullptr)
      detail::fail_errno("cannot make a folder in " + settings.directory);
    folder_ = folder;
    std::string path = folder + "/region";
    const FormatOptions options = board.plan.format_options();
    const detail::Layout layout = detail::plan_layout(
        detail::system_platform(), options, locks_.for_peer(0),
        settings.mirrors > 1 ? detail::LayoutKind::for_servers : detail::LayoutKind::exact);
    detail::create_pool(
        path, detail::pool_spec(layout, options), false,
        [&](detail::Pool& pool) {
          detail::format_table(pool, layout, locks_.for_peer(0), {}, detail::quotas_of(options));
        },
        options.hosts);
    if (settings.mirrors > 1) {
      const detail::Medium file(path);
      detail::Label label = detail::read_label(file);
      label.mirrored = true;
      detail::write_label(file, label);
    }
    return path;
  }

  bool directed() {
    if (interrupted != 0) detail::fail(Errc::system, "interrupted");
    int status = 0;
    if (waitpid(director_, &status, WNOHANG) <= 0) return board.signals().directed;
    director_ = 0;
    require_clean_exit(board, "the director", status);
    return true;
  }

  Locks locks_;
  Cores cores_{board.plan};
  std::string folder_;
  pid_t director_ = 0;
  Neighbours neighbours_{board, cores_};
  Followers followers_{board, cores_};
};

}  // namespace

Results run_processes(const Plan& plan) {
  const Settings& settings = plan.settings();
  const bool whole = settings.parts == 0;
  Session session(plan);
  session.start([&](Director& director) { whole ? director.run_all() : director.run_load(); });
  const std::shared_ptr<detail::Pool> pool = session.open();
  // The collector audits a whole run's columns, unless followers do.
  Collector collector(session.board, whole && !settings.mix ? pool.get() : nullptr, rules_for(plan),
                      Clock::now, session.audit_threads());
  std::optional<RowAudit> audit;
  if (whole && settings.mix) audit.emplace(session.board, *pool, std::vector{&session.board.accounts()}, 1);
  if (!whole && settings.accounted()) audit.emplace(session.board, *pool);
  std::optional<AuditFollowers> followers;
  if (audit) followers.emplace(session.board, *audit, [&] { session.join_peers(); });
  session.collect_until_done(collector);

  const Time began = Clock::now();
  Results results = collector.finish(session.free_all_audit_threads());
  session.finish_following(results);
  if (audit && whole) {
    followers->finish(results.totals);
    results.verdict.add_audit(audit->finish(plan.all_domains(), session.free_all_audit_threads()));
    results.figures.visible.add(audit->delays());
  } else if (audit) {
    results = gather(session.board, *pool, *audit, *followers, std::move(results));
  }
  results.totals["audit_ns"] = (Clock::now() - began).count();
  if (plan.settings().makes_region()) results.file_system = file_system_of(plan.settings().directory);
  const auto* mapped = dynamic_cast<const detail::MappedPool*>(pool.get());
  results.add_pool(pool->spec(), mapped != nullptr ? mapped->hazard_counts() : detail::HazardCounts{});
  return results;
}

void prepare_parts(const Plan& plan) {
  Session session(plan);
  session.start([](Director& director) { director.run_alone(Job::create); });
  Collector collector(session.board, nullptr, {}, Clock::now);
  session.collect_until_done(collector);
}

Results merge_parts(const Plan& plan, const std::vector<std::string>& histories) {
  Rules rules = rules_for(plan);
  rules.lost_peers = peers_missing_from(histories, plan);
  Session session(plan);
  session.start([](Director& director) { director.run_alone(Job::close); });
  const std::shared_ptr<detail::Pool> pool = session.open();
  Collector collector(session.board, pool.get(), rules, Clock::now);
  Totals totals;
  for (const std::string& path : histories) {
    read_history(path, plan, totals, [&](const Event& event) { collector.add(event); });
  }
  session.collect_until_done(collector);

  Results results = collector.finish();
  results.verdict.expect(rules.lost_peers.empty() || plan.settings().allow_lost_parts, Promise::appends, {},
                         rules.lost_peers.size(), " peers left no whole history");
  results.totals = totals;
  results.totals["lost_peers"] = rules.lost_peers.size();
  results.add_pool(pool->spec(), {});
  return results;
}

}  // namespace fablock::bench
