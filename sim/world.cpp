#include "sim/world.hpp"

#include "fabric/shim/cost.hpp"
#include "sim/net/servers.hpp"
#include "sim/path.hpp"
#include "table/assemble.hpp"

namespace fablock::sim {
namespace {

// Hosts that nobody named are numbered from here, clear of those that callers choose.
constexpr std::uint32_t kFirstLoneHost = 1'000'000;

}  // namespace

World::World(const WorldOptions& options) : core_(options) {}

World::~World() {
  shut_down();
  if (core_.servers) core_.servers->stop();
  core_.scheduler.join_all(true);
}

void World::format(const FormatOptions& options, const detail::Protocol& protocol) {
  Process formatter(core_, Timeline::kNoProcess, Timeline::kNoProcess);
  core_.layout = detail::plan_layout(
      formatter.platform(), options, protocol,
      core_.options.for_servers ? detail::LayoutKind::for_servers : detail::LayoutKind::exact);
  core_.protocol = &protocol;
  make_device(detail::pool_spec(layout(), options));
  detail::format_table(*formatter.pool(), layout(), protocol, {}, detail::quotas_of(options));
  start_servers();
}

void World::make_pool(const detail::PoolSpec& spec) {
  make_device(spec);
  start_servers();
}

void World::start_servers() {
  if (options().servers) core_.servers = std::make_unique<Servers>(core_);
}

Servers& World::servers() const {
  if (!core_.servers) throw std::logic_error("this World has no servers");
  return *core_.servers;
}

std::shared_ptr<detail::Pool> World::committed_pool() { return sim::make_pool(core_, start_process()); }

void World::make_device(const detail::PoolSpec& spec) {
  if (core_.device) throw std::logic_error("this World has a pool already");
  core_.device = std::make_unique<Device>(core_, spec);
}

Process& World::start_process(std::optional<std::uint32_t> host) {
  const auto number = static_cast<std::uint32_t>(processes_.size());
  core_.exited.push_back(false);
  return *processes_.emplace_back(
      std::make_unique<Process>(core_, number, host.value_or(kFirstLoneHost + number)));
}

void World::kill_host(std::uint32_t host) {
  device().lose_power(host);
  constexpr std::array kFates{Fate::lost, Fate::landed, Fate::torn};
  for (const auto& process : processes_) {
    if (process->host() == host) process->kill(kFates.at(random(kFates.size())));
  }
}

void World::shut_down() {
  shutting_down_ = true;
  core_.scheduler.wake_all(timers_);
  for (const auto& process : processes_) process->kill(Fate::lost);
  if (core_.servers) core_.servers->shut_down();
  core_.scheduler.join_all(false);  // The library's run until the last handle of their table is gone.
  shutting_down_ = false;
}

void World::run_for(Duration duration) { run_until(now() + duration); }

void World::run_until(Time time) {
  do {
    core_.scheduler.park(time);
    core_.scheduler.rethrow_failure();
  } while (now() < time);
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Time start = now();
  while (!done()) {
    if (now() - start >= limit) return false;
    run_for(std::max<Duration>(std::chrono::microseconds(1), (now() - start) / 32));
  }
  return true;
}

void World::at(Time time, std::function<void()> action) {
  Thread& timer = core_.scheduler.start("timer", time, [this, action = std::move(action)] {
    std::erase(timers_, &core_.scheduler.current());
    if (!shutting_down_) action();
  });
  timers_.push_back(&timer);
}

void World::revoke(Seat seat, Life life) { core_.revoke(seat, life); }

bool World::is_shut_out(Seat seat, Life life, detail::DomainIndex index) const {
  return revoked_through(seat) >= life ||
         (core_.servers && servers().shut_out_through(layout().stripe_of(index), seat) >= life);
}

Life World::revoked_through(Seat seat) const { return device().revocation(seat).life; }

detail::Fabric& World::memory() { return core_.servers ? core_.servers->memory() : device().memory(); }

void World::discard(Address address, std::uint64_t size) { device().memory().forget(address, size); }

std::uint64_t World::fetch_and_add(Address address, std::uint64_t amount) {
  Scheduler& scheduler = core_.scheduler;
  const Duration time = core_.vary(detail::latency_of(device().spec().profile).first_line);
  ++scheduler.current().accesses;
  scheduler.sleep_until(now() + time / 2);
  std::uint64_t before = 0;
  memory().load(address, std::as_writable_bytes(std::span(&before, 1)));
  const std::uint64_t after = before + amount;
  memory().store(address, std::as_bytes(std::span(&after, 1)));
  scheduler.sleep_until(now() + time - time / 2);
  return before;
}

void World::on_step(std::function<void(Process&, const Step&)> observer) {
  core_.on_step.add(std::move(observer));
}

void World::on_mark(std::function<void(Process&, std::string_view, std::uint64_t)> observer) {
  core_.on_mark.add(std::move(observer));
}

void World::on_landing(std::function<void(const Landing&)> observer) {
  core_.on_landing.add(std::move(observer));
}

void World::on_steward_revoked(std::function<void(Seat, const detail::Revocation&)> observer) {
  core_.on_steward_revoked.add(std::move(observer));
}

void World::on_revoked(std::function<void(Seat, const detail::Revocation&)> observer) {
  core_.on_revoked.add(std::move(observer));
}

void World::note(std::string_view text) {
  if (core_.timeline.enabled()) core_.timeline.add(Timeline::kNoProcess, std::string(text));
}

std::string World::timeline() const { return core_.timeline.render(core_.layout); }

Device& World::device() const {
  if (!core_.device) throw std::logic_error("this World has no pool yet");
  return *core_.device;
}

}  // namespace fablock::sim
