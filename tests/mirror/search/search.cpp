#include "tests/mirror/search/search.hpp"

#include "tests/mirror/search/mover.hpp"

namespace fablock::detail::server::search {
namespace {

using namespace std::chrono_literals;

// Small limits, so that a few kilobytes reach the paths that gigabytes would.
Setup draw_setup(World& world, bool trace) {
  Setup setup{.memory = world.percent(15),
              .one_file = world.percent(30),
              .relaxed = true,
              .trace = trace,
              .cache_bytes = world.one_of<std::size_t>({128 << 10, 16 << 20})};
  setup.was_lone = setup.one_file && world.percent(50);
  setup.tuning.tail_bytes = world.one_of<std::size_t>({16 << 10, 64 << 10, 16 << 20});
  setup.tuning.window_bytes = world.one_of<std::size_t>({4 << 10, 1 << 20});
  setup.tuning.unsent_bytes = world.one_of<std::size_t>({2 << 10, 1 << 20});
  setup.tuning.copy_part_bytes = world.one_of<std::size_t>({4 << 10, 64 << 10});
  setup.tuning.copy_window_bytes = world.one_of<std::size_t>({8 << 10, 1 << 20});
  setup.tuning.bid = world.one_of<mirror::Ticks>({20, 200});
  setup.tuning.listener_bytes_in_a_tick = setup.tuning.copy_window_bytes;
  return setup;
}

class Search {
 public:
  Search(std::uint64_t seed, Tally& tally, bool trace)
      : world_(seed), setup_(draw_setup(world_, trace)), stripe_(world_, setup_), tally_(tally) {}

  void run() {
    stripe_.start_all();
    if (setup_.one_file) fill_the_others();
    for (int round = 0; round < 3; ++round) {
      storm(500ms + world_.up_to(4s), true);
      stripe_.start_all();
      calm("with all three");
      compare();
    }
    tally_["writes"] += stripe_.judge().writes();
    tally_["relaxed runs"] += stripe_.judge().relaxed_runs();
    storm(world_.up_to(1s), false);
    stripe_.cut_power(any());
    storm(world_.up_to(1s), false);
    calm("with one gone");
  }

  // One mirror is away while the others restart in turn, and comes back at any moment.
  void run_with_absences() {
    stripe_.start_all();
    calm("at first");
    for (int round = 0; round < 3; ++round) {
      const Number absent = victim();
      stop_or_kill(absent);
      const auto either = [&] { return mirror::others(absent)[world_.below(2)]; };
      for (std::uint64_t turns = 1 + world_.below(3); turns > 0; --turns) {
        if (!restart_beside_one(either())) break;
      }
      // It comes back in a storm, in which nothing waits for a pledge.
      down_until_[absent] = world_.now() + world_.up_to(3s);
      held_down_ = absent;
      storm(500ms + world_.up_to(4s), true);
      held_down_.reset();
      stripe_.start_all();
      calm("with all three");
      compare();
    }
    tally_["writes"] += stripe_.judge().writes();
  }

  void run_with_moves() {
    stripe_.start_all();
    calm("at first");
    mover_.emplace(world_, stripe_, tally_);
    for (int round = 0; round < 3; ++round) {
      storm(1s + world_.up_to(5s), true);
      stripe_.start_all();
      calm("with all three");
      mover_->finish();
      stripe_.start_all();
      calm("after the moves");
      copies_ = {};
      compare();
    }
    tally_["writes"] += stripe_.judge().writes();
    tally_["moves"] += stripe_.moves();
  }

 private:
  // Damage may be hidden, and the leader may not have heard yet of the start with which a loss shows.
  bool may_promote() {
    if (damaged_) return false;
    if (!spoilt_) return true;
    const auto knows = [this](Number number) {
      return stripe_.host(number).up() && stripe_.host(*spoilt_).up() &&
             stripe_.host(*spoilt_).report().starts[*spoilt_].count != 0 &&
             stripe_.host(number).report().starts[*spoilt_] ==
                 stripe_.host(*spoilt_).report().starts[*spoilt_];
    };
    return std::ranges::all_of(mirror::others(*spoilt_), knows);
  }

  void move_mirrors() {
    mover_->act(length_, may_promote());
    if (!stripe_.has_two_that_are_not_lost()) throw Violation("a move has made a second disk old");
  }

  void stop_or_kill(Number number) { world_.percent(50) ? stripe_.stop(number) : stripe_.kill(number); }

  // False if that mirror has lost its disk, and so needs the absent one.
  bool restart_beside_one(Number number) {
    storm(world_.up_to(1s), false);
    calm("with one away");
    const auto vouches = [&](Number other) {
      return stripe_.host(other).up() && stripe_.host(other).report().vouches_for(number);
    };
    for (const Time end = world_.now() + 35s; std::ranges::none_of(mirror::others(number), vouches);) {
      if (world_.now() > end) throw Violation("no pledge is held");
      world_.run_for(1ms);
    }
    count("restarted beside one");
    stop_or_kill(number);
    bring_back(number, /*may_damage=*/false);
    storm(world_.up_to(500ms), false);
    if (spoilt_ == number && waits_after_a_loss(number)) {
      count("waited after a loss");
      return false;
    }
    calm("after a restart beside one");
    for (Number each = 0; each < kMirrors; ++each) copies_[each].push_back(stripe_.host(each).disk);
    return true;
  }

  bool waits_after_a_loss(Number number) {
    end_faults();
    world_.run_for(5s);
    const mirror::Report report = stripe_.host(number).report();
    // An old disk may be from the middle of a refill. It then has no log, though it knows of no loss.
    const bool has_no_log = report.last.index == 0;
    return (report.lost != 0 || has_no_log) && report.standing == mirror::Standing::starting;
  }

  Number any() { return static_cast<Number>(world_.below(kMirrors)); }
  Number victim() { return world_.percent(40) ? stripe_.leader().value_or(any()) : any(); }
  void count(const std::string& what) { ++tally_[what]; }

  // While there is one file, none may be spoilt.
  void fill_the_others() {
    founding_ = true;
    storm(world_.up_to(2s), true);
    stripe_.start_all();
    calm("at first");
    founding_ = false;
  }

  // Whether that mirror's disk may be the one that is not what it should be.
  bool may_spoil(Number number) {
    if (spoilt_ && !damaged_ && stripe_.host(*spoilt_).whole()) spoilt_.reset();
    return !founding_ && !(mover_ && mover_->has_promoted()) && spoilt_.value_or(number) == number;
  }

  void storm(Duration duration, bool restarts) {
    world_.latency = world_.one_of<Duration>({200us, 2ms, 10ms});
    world_.disk_time = world_.one_of<Duration>({200us, 5ms, 40ms});
    world_.late_per_mille = world_.one_of({0, 0, 2, 20});
    const Duration gap = world_.one_of<Duration>({60ms, 200ms, 800ms});
    length_ = world_.one_of<Duration>({100ms, 400ms, 1500ms, 3s});
    spoil_percent_ = world_.one_of({30, 60, 100});
    const std::uint64_t kinds = world_.below(~0ULL) | world_.below(~0ULL);
    for (const Time end = world_.now() + duration; world_.now() < end;) {
      world_.run_for(world_.up_to(gap));
      check_refusals();
      if (mover_) move_mirrors();
      const std::uint64_t kind = world_.below(kDisturbances + (restarts ? kCrashes : 0));
      if (kinds >> kind & 1) kind < kDisturbances ? disturb(kind) : crash(kind - kDisturbances);
      for (Number number = 0; restarts && number < kMirrors; ++number) {
        keep_copy(number);
        if (!stripe_.host(number).up() && world_.now() >= down_until_[number]) bring_back(number);
      }
    }
  }

  static constexpr std::uint64_t kDisturbances = 7;
  void disturb(std::uint64_t kind) {
    const Number number = victim();
    Host& host = stripe_.host(number);
    if (!host.up()) return;
    const Machine other = stripe_.host(mirror::others(number)[world_.below(2)]).machine;
    const Duration duration = world_.up_to(length_);
    constexpr std::array<const char*, kDisturbances> kNames{
        "cut one way", "cut both ways", "cut from both others", "cut from all", "paused",
        "slow disk",   "reset"};
    count(kNames[kind]);
    stripe_.note(
        text("mirror ", number, ": ", kNames[kind], ", machine ", other, ", ", duration / 1ms, " ms"));
    const std::vector<Machine> machines = stripe_.machines();
    const auto cut_from = [&](std::span<const Machine> others) {
      for (const Machine machine : others) {
        world_.cut(host.machine, machine, duration);
        world_.cut(machine, host.machine, duration);
      }
    };
    switch (kind) {
      case 0:
        return world_.percent(50) ? world_.cut(host.machine, other, duration)
                                  : world_.cut(other, host.machine, duration);
      case 1:
        return cut_from({&other, 1});
      case 2:
        return cut_from(std::span(machines).first(kMirrors));
      case 3:
        return cut_from(machines);
      case 4:
        return host.process->pause(duration);
      case 5:
        return host.process->stall_disk(duration);
      default:
        return host.process->reset_connection();
    }
  }

  static constexpr std::uint64_t kCrashes = 7;
  void crash(std::uint64_t kind) {
    const Number number = victim();
    if (number == held_down_ && !stripe_.host(number).up()) return;
    if (kind == 0 && world_.percent(40)) {
      count("all three down");
      for (Number each = 0; each < kMirrors; ++each) take_down(each);
    } else if (kind == 1 && !mover_ && stripe_.host(number).whole() && may_spoil(number) &&
               world_.percent(40)) {
      count("replaced while running");
      spoilt_ = number;
      copies_[number].clear();
      stripe_.replace(number);
    } else {
      take_down(number);
      if (world_.percent(50)) bring_back(number);
    }
  }

  // Under --memory a power loss spoils the disk.
  void take_down(Number number) {
    if (!stripe_.host(number).up()) return;
    const bool power = (may_spoil(number) || !setup_.memory) && world_.percent(50);
    count(power ? "power cut" : "killed");
    power ? stripe_.cut_power(number) : stripe_.kill(number);
    if (power && setup_.memory) spoilt_ = number;
    down_until_[number] = world_.now() + world_.up_to(length_);
  }

  void keep_copy(Number number) {
    if (world_.percent(15)) copies_[number].push_back(stripe_.host(number).disk);
  }

  void bring_back(Number number, bool may_damage = true) {
    Host& host = stripe_.host(number);
    if (may_spoil(number) && world_.percent(spoil_percent_)) {
      spoilt_ = number;
      if (const auto& copies = copies_[number]; !copies.empty() && world_.percent(70)) {
        count("old disk");
        stripe_.note(text("mirror ", number, " gets an old disk"));
        host.disk = copies[world_.percent(60) ? copies.size() - 1 : world_.below(copies.size())];
      } else if (world_.percent(70) || !may_damage) {
        count("empty disk");
        stripe_.empty_disk(number);
      } else {
        count("damaged disk");
        stripe_.damage_disk(number);
        damaged_ = true;
      }
    }
    stripe_.start(number);
  }

  void end_faults() {
    stripe_.note("calm");
    world_.heal();
    world_.latency = world_.disk_time = 500us;
    world_.late_per_mille = 0;
    for (Number number = 0; number < kMirrors; ++number) {
      if (!stripe_.host(number).up()) continue;
      stripe_.host(number).process->pause(0s);
      stripe_.host(number).process->stall_disk(0s);
    }
  }

  void calm(const std::string& phase) {
    end_faults();
    stripe_.await_progress(phase);
    check_refusals();
  }

  // Reading every page also brings hidden damage to light, which the mirror must then mend.
  void compare() {
    for (int tries = 0; tries < 20; ++tries) {
      const bool same_entry = stripe_.compare_pages();
      stripe_.await_progress("after a comparison");
      if (!same_entry) continue;
      count("comparisons");
      break;
    }
    // Damage to what is only read at a start stays hidden, so that disk is changed.
    if (std::exchange(damaged_, false)) {
      stripe_.kill(*spoilt_);
      stripe_.empty_disk(*spoilt_);
      copies_[*spoilt_].clear();
      stripe_.start(*spoilt_);
      calm("with a new disk");
    }
  }

  void check_refusals() {
    if (const std::string refusal = stripe_.refusal(); !refusal.empty())
      throw Violation("refused: " + refusal);
  }

  World world_;
  Setup setup_;
  Stripe stripe_;
  Tally& tally_;
  std::optional<Mover> mover_;
  Duration length_{};
  std::uint64_t spoil_percent_ = 0;
  std::optional<Number> spoilt_, held_down_;
  bool damaged_ = false, founding_ = false;
  std::array<Time, kMirrors> down_until_{};
  std::array<std::vector<MemoryDisk>, kMirrors> copies_;
};

std::string violation_in(const std::function<void()>& run) try {
  run();
  return {};
} catch (const std::exception& failure) {
  return failure.what();
}

}  // namespace

std::string search_seed(std::uint64_t seed, Tally& tally, bool trace) {
  return violation_in([&] { Search(seed, tally, trace).run(); });
}

std::string search_moves(std::uint64_t seed, Tally& tally, bool trace) {
  return violation_in([&] { Search(seed, tally, trace).run_with_moves(); });
}

std::string search_absences(std::uint64_t seed, Tally& tally, bool trace) {
  return violation_in([&] { Search(seed, tally, trace).run_with_absences(); });
}

}  // namespace fablock::detail::server::search
