// Faults in a chosen order, on the simulated stripe of the search. Its clients are judged all the while, and
// its times are simulated.
#pragma once

#include <gmock/gmock.h>

#include "tests/mirror/search/stripe.hpp"

namespace fablock::detail::server::search {

using namespace std::chrono_literals;

class Scenario : public testing::Test {
 protected:
  void begin(const search::Setup& setup = {}) {
    stripe_.emplace(world_, setup).start_all();
    stripe_->await_progress("at first");
    world_.run_for(1s);
  }

  Host& host(Number number) { return stripe_->host(number); }
  Term term() { return host(stripe_->leader().value()).report().term; }

  void cut(Number one, Number other, Duration duration = 1h) {
    world_.cut(host(one).machine, host(other).machine, duration);
    world_.cut(host(other).machine, host(one).machine, duration);
  }

  void restart_empty(Number number) {
    stripe_->kill(number);
    stripe_->empty_disk(number);
    stripe_->start(number);
  }

  void run_until(const std::function<bool()>& condition) {
    for (const Time deadline = world_.now() + 20s; !condition(); world_.run_for(100us)) {
      ASSERT_LT(world_.now(), deadline) << stripe_->describe();
    }
  }

  // Until some mirror other than that one serves.
  Duration time_to_replace(Number lost) {
    const Time began = world_.now();
    run_until([&] {
      return std::ranges::any_of(mirror::others(lost), [&](Number other) {
        return host(other).mirror->status().numbers.serving != 0;
      });
    });
    return world_.now() - began;
  }

  bool writes_within(Duration duration) {
    world_.run_for(duration / 2);
    const std::uint64_t writes = stripe_->judge().writes();
    world_.run_for(duration / 2);
    return stripe_->judge().writes() > writes;
  }

  // More than can have been under way.
  void await_new_writes() {
    const std::uint64_t goal = stripe_->judge().writes() + 5 * kWriters;
    run_until([&] { return stripe_->judge().writes() > goal; });
  }

  bool all_whole() { return host(0).whole() && host(1).whole() && host(2).whole(); }

  void begin_restore() {
    Number chosen = 0;
    run_until([&] { return host(chosen = (chosen + 1) % kMirrors).mirror->restorable() != nullptr; });
    bool ready = false;
    host(chosen).mirror->prepare_restore([&] { ready = true; });
    run_until([&] { return ready && all_whole(); });
  }

  void expect_recovery() {
    world_.heal();
    stripe_->start_all();
    stripe_->await_progress("at the end");
    EXPECT_EQ(stripe_->refusal(), "");
  }

  World world_{1};
  std::optional<Stripe> stripe_;
};

}  // namespace fablock::detail::server::search
