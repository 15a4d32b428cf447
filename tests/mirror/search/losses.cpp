#include <set>

#include "tests/mirror/search/search.hpp"
#include "tests/mirror/search/stripe.hpp"

namespace fablock::detail::server::search {
namespace {

using namespace std::chrono_literals;

Setup draw_setup(World& world, bool trace) {
  Setup setup{.memory = world.percent(15), .one_file = world.percent(40), .trace = trace};
  setup.was_lone = setup.one_file && world.percent(50);
  setup.tuning.tail_bytes = world.one_of<std::size_t>({16 << 10, 16 << 20});
  setup.tuning.copy_part_bytes = setup.tuning.copy_window_bytes =
      world.one_of<std::size_t>({4 << 10, 1 << 20});
  return setup;
}

class Losses {
 public:
  Losses(std::uint64_t seed, Tally& tally, bool trace)
      : world_(seed), setup_(draw_setup(world_, trace)), stripe_(world_, setup_), tally_(tally) {}

  void run() {
    world_.latency = world_.one_of<Duration>({200us, 5ms});
    world_.disk_time = world_.one_of<Duration>({200us, 20ms});
    if (setup_.one_file) spoilt_ = {1, 2};
    start_all();
    const Duration gap = world_.one_of<Duration>({100ms, 400ms, 1s});
    for (int step = 0; step < 20 && !closed(); ++step) {
      watch_for(world_.up_to(gap));
      strike();
    }
    world_.heal();
    start_all();
    watch_for(5s);
    tally_["writes"] += stripe_.judge().writes();
    ++tally_[closed() ? "closed" : "served"];
    if (closed() && !two_spoilt_) throw Violation("closed after one loss: " + stripe_.refusal());
    if (!closed()) stripe_.await_progress("at the end");
  }

 private:
  bool closed() {
    const Host& host = stripe_.host(0);
    return stripe_.refusal().find("fablock restore") != std::string::npos ||
           (host.up() && host.mirror->status().note.starts_with("all three mirrors are empty") &&
            !stripe_.leader());
  }

  void watch_for(Duration duration) {
    for (const Time end = world_.now() + duration; world_.now() < end;) {
      world_.run_for(5ms);
      for (Number number = 0; number < kMirrors; ++number) {
        const Host& host = stripe_.host(number);
        if (host.whole()) spoilt_.erase(number);
        if (!host.up() || !before_start_[number] || host.report().standing == mirror::Standing::starting)
          continue;
        old_disks_[number].push_back(*std::exchange(before_start_[number], std::nullopt));
      }
    }
  }

  void strike() {
    const auto number = static_cast<Number>(world_.below(kMirrors));
    const Number other = mirror::others(number)[world_.below(2)];
    const Duration duration = world_.up_to(3s);
    switch (world_.below(6)) {
      case 0:
        stripe_.note(text("mirrors ", number, " and ", other, " are cut off for ", duration / 1ms, " ms"));
        world_.cut(stripe_.host(number).machine, stripe_.host(other).machine, duration);
        return world_.cut(stripe_.host(other).machine, stripe_.host(number).machine, duration);
      case 1:
        stripe_.note(text("mirror ", number, " is paused for ", duration / 1ms, " ms"));
        if (stripe_.host(number).up()) stripe_.host(number).process->pause(duration);
        return;
      case 2:
        return stop(number);
      case 3:
        spoil(number);
        if (world_.percent(40)) spoil(other);
        return start_all();
      default:
        return start_all();
    }
  }

  void stop(Number number) {
    if (!stripe_.host(number).up()) return;
    setup_.memory || world_.percent(50) ? stripe_.kill(number) : stripe_.cut_power(number);
  }

  void spoil(Number number) {
    if (spoilt_.size() == 2 && !spoilt_.contains(number)) return;
    spoilt_.insert(number);
    two_spoilt_ |= spoilt_.size() == 2;
    if (setup_.memory && stripe_.host(number).up()) {
      ++tally_["power lost under --memory"];
      return stripe_.cut_power(number);
    }
    stop(number);
    const std::vector<MemoryDisk>& old = old_disks_[number];
    const bool empty = old.empty() || world_.percent(50);
    ++tally_[empty ? "empty disk" : "old disk"];
    if (empty) return stripe_.empty_disk(number);
    stripe_.note(text("mirror ", number, " gets an old disk"));
    stripe_.host(number).disk = old[world_.below(old.size())];
  }

  void start_all() {
    for (Number number = 0; number < kMirrors; ++number) {
      if (stripe_.host(number).up()) continue;
      before_start_[number] = stripe_.host(number).disk;
      stripe_.start(number);
    }
  }

  World world_;
  Setup setup_;
  Stripe stripe_;
  Tally& tally_;
  std::set<Number> spoilt_;
  bool two_spoilt_ = false;
  // A disk counts as old once both others have written down a later start.
  std::array<std::optional<MemoryDisk>, kMirrors> before_start_;
  std::array<std::vector<MemoryDisk>, kMirrors> old_disks_;
};

}  // namespace

std::string search_losses(std::uint64_t seed, Tally& tally, bool trace) {
  try {
    Losses(seed, tally, trace).run();
    return {};
  } catch (const std::exception& failure) {
    return failure.what();
  }
}

}  // namespace fablock::detail::server::search
