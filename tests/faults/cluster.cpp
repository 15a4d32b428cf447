#include "tests/faults/cluster.hpp"

#include "fabric/access.hpp"

namespace fablock::test {

sim::Task<int> Peer::take_turns(int turns, Duration timeout) const {
  return process.async([this, turns, timeout] {
    int taken = 0;
    for (int turn = 0; turn < turns; ++turn) {
      Result<Guard> guard = domain.lock(timeout);
      if (guard.is(Errc::timeout)) continue;
      guard.value();
      process.sleep_for(1us);
      ++taken;
    }
    return taken;
  });
}

sim::Task<void> Peer::pester(Duration timeout) const {
  return process.async([this, timeout] {
    for (;; process.sleep_for(300ns)) {
      const Result<Guard> guard = domain.lock(timeout);
      EXPECT_TRUE(!guard || guard->dirty());
    }
  });
}

Cluster::Cluster(const ClusterOptions& options)
    : world(options.world),
      checker(world, {.peers = options.seats,
                      .domains = options.domains,
                      .dead_after = options.dead_after,
                      .profile = options.profile,
                      .stripes = options.stripes}) {
  world.on_mark([this](sim::Process&, std::string_view branch, std::uint64_t subject) {
    const bool about_a_seat = branch.starts_with("join.") || branch.starts_with("sweep.fin");
    if (about_a_seat || subject == kDomainIndex) ++marks_[std::string(branch)];
  });
}

Cluster::~Cluster() {
  EXPECT_EQ(checker.report(), "");
  world.shut_down();
}

Peer& Cluster::join(std::optional<std::uint32_t> host) {
  sim::Process& process = world.start_process(host);
  const Table table = process.open().value();
  const Domain domain = table.domain(kDomainName).value();
  peers_.push_back({process, table, domain});
  return peers_.back();
}

std::vector<Peer*> Cluster::join_many(std::size_t count) {
  std::vector<Peer*> joined(count);
  std::ranges::generate(joined, [this] { return &join(); });
  std::ranges::sort(joined, {}, &Peer::seat);
  return joined;
}

std::vector<Peer*> Cluster::join_at_once(std::size_t count, Duration gap) {
  std::vector<sim::Task<Peer*>> joining;
  for (std::size_t i = 0; i < count; ++i) {
    joining.push_back(world.start_process().async([this] { return &join(); }));
    world.run_for(gap);
  }
  std::vector<Peer*> joined;
  joined.reserve(count);
  for (sim::Task<Peer*>& task : joining) joined.push_back(task.get());
  return joined;
}

void Cluster::revoke(const Peer& peer) {
  const Identity life = peer.process.identity();
  peer.process.revoke();
  while (world.revoked_through(life.seat) < life.life) world.run_for(1us);
  detail::write_word(world.memory(), detail::Layout::roster_bell(), world.random(~0ULL));
}

void Cluster::crash(const Peer& peer, Fate fate) {
  peer.process.kill(fate);
  revoke(peer);
}

namespace {

void stall(sim::Process& process, std::string_view thread) {
  const auto until_killed = [&process] {
    while (process.alive()) process.wait(nullptr, detail::kNever);
  };
  process.at_step(0, until_killed, thread);
}

}  // namespace

void Cluster::stall_sweeper(const Peer& peer) { stall(peer.process, "fablock-sweep"); }

void Cluster::stall_heartbeat(const Peer& peer) { stall(peer.process, "fablock-beat"); }

Asking Cluster::queue(const Peer& peer, Duration timeout) {
  const std::uint64_t before = marks("lock.announced");
  Asking asking = peer.ask(timeout);
  await_mark("lock.announced", before + 1);
  return asking;
}

void Cluster::make_favourite(const Peer& peer) {
  for (int turn = 0; turn < 100 && !record().biased; ++turn) peer.lock();
  ASSERT_TRUE(record().biased);
}

bool Cluster::interrupt(sim::Process& process, std::uint64_t step, const Action& fault, const Action& body) {
  // The trigger outlives this call if the body has fewer steps.
  const auto armed = std::make_shared<bool>(true);
  sim::Task<void> task = process.async([&] {
    const std::string name = world.scheduler().current().name = "interrupted";
    process.at_step(
        step,
        [armed, fault] {
          if (std::exchange(*armed, false)) fault();
        },
        name);
    body();
  });
  await([&] { return task.done(); });
  if (process.alive()) task.get();
  return !std::exchange(*armed, false);
}

void Cluster::await(const std::function<bool()>& done) {
  if (!world.run_until(done, 2s)) throw std::runtime_error("what the test waited for did not happen");
}

void Cluster::await_mark(std::string_view branch, std::uint64_t times) {
  SCOPED_TRACE(branch);
  await([&] { return marks(branch) >= times; });
}

std::uint64_t Cluster::marks(std::string_view branch) const {
  const auto found = marks_.find(branch);
  return found == marks_.end() ? 0 : found->second;
}

std::uint64_t Cluster::accesses(const Action& body) {
  const std::uint64_t before = world.thread_accesses();
  body();
  return world.thread_accesses() - before;
}

Record Cluster::record(detail::DomainIndex index) {
  return detail::read_record(world.memory(), world.layout(), index);
}

}  // namespace fablock::test
