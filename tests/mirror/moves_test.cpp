// A listener is filled, and takes a mirror's place. src/server/mirror/moving.cpp has the rules.
#include "tests/mirror/scenario.hpp"

namespace fablock::detail::server::search {
namespace {

using mirror::Standing;

class Moves : public Scenario {
 protected:
  static bool has_copy(Host& it) { return it.mirror->replica().state() == mirror::Replica::State::intact; }

  Host& filled_listener(Number number) {
    Host& listener = stripe_->add_listener(number);
    run_until([&] { return has_copy(listener); });
    world_.run_for(100ms);
    return listener;
  }

  // As a tool does, while the condition is checked at every step.
  void promote_until(std::initializer_list<Host*> listeners, const std::function<bool()>& condition) {
    run_until([&] {
      for (Host* const listener : listeners) stripe_->promote(*listener);
      stripe_->follow_moves();
      return condition();
    });
  }

  void promote_for(Host& listener, Duration duration) {
    const Time end = world_.now() + duration;
    promote_until({&listener}, [&] { return world_.now() > end; });
  }
};

class MovesOfEach : public Moves, public testing::WithParamInterface<Number> {};

TEST_P(MovesOfEach, TakeOneCopyAndHardlyHoldUpTheWriters) {
  begin();
  const Number number = GetParam();
  Host& old = host(number);
  Host& heir = filled_listener(number);
  Time last_write = world_.now();
  Duration longest_wait{};
  std::uint64_t writes = stripe_->judge().writes();
  promote_until({&heir}, [&] {
    EXPECT_TRUE(has_copy(heir));
    if (std::exchange(writes, stripe_->judge().writes()) != stripe_->judge().writes())
      last_write = world_.now();
    longest_wait = std::max(longest_wait, world_.now() - last_write);
    return heir.whole();
  });
  // The clients write only every few tens of milliseconds, and an election after a silence would take 140.
  EXPECT_LT(longest_wait, 130ms);
  world_.run_for(200ms);
  EXPECT_EQ(old.report().standing, Standing::stopped);
  for (const Number other : mirror::others(number))
    EXPECT_EQ(host(other).mirror->status().addresses[number], World::address_of(heir.machine));
  EXPECT_TRUE(stripe_->drop(old));
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(LeaderAndFollower, MovesOfEach, testing::Values(0, 1));

TEST_F(Moves, AListenerCommitsNothingAndConfirmsNoRead) {
  begin();
  stripe_->kill(1);
  Host& listener = filled_listener(1);
  await_new_writes();
  cut(0, 2);
  world_.run_for(50ms);
  const std::uint64_t writes = stripe_->judge().writes(), answers = stripe_->writer(kWriters - 1).answers();
  world_.run_for(2s);
  EXPECT_EQ(stripe_->judge().writes(), writes);
  EXPECT_EQ(stripe_->writer(kWriters - 1).answers(), answers);
  EXPECT_TRUE(listener.listening());
}

TEST_F(Moves, AListenerGetsNothingThatIsNotCommitted) {
  begin();
  Host& listener = filled_listener(1);
  for (const Number follower : {1, 2}) host(follower).process->stall_disk(1s);
  host(0).process->stall_disk(1s);
  world_.run_for(500ms);
  ASSERT_GT(host(1).report().last.index, host(1).mirror->replica().applied());
  EXPECT_EQ(listener.report().last.index, host(1).mirror->replica().applied());
}

TEST_F(Moves, TheCopyGoesOnThroughAChangeOfLeader) {
  search::Setup setup{.one_file = true, .was_lone = true};
  setup.tuning.listener_bytes_in_a_tick = setup.tuning.copy_part_bytes = kPageBytes;
  begin(setup);
  Host& listener = stripe_->add_listener(2);
  const auto copied = [&] { return listener.mirror->replica().copied_bytes(); };
  run_until([&] { return copied() > 2 * kPageBytes; });
  const Time began = world_.now();
  stripe_->kill(0);
  std::uint64_t most = 0;
  run_until([&] {
    EXPECT_GE(copied(), std::exchange(most, copied()));
    return has_copy(listener);
  });
  EXPECT_GT(world_.now() - began, 10 * setup.tuning.tick) << "the pages are not paced";
}

TEST_F(Moves, AfterALargeCopyTheListenerGivesItsLogTimeToGrow) {
  search::Setup setup;
  setup.tuning.large_copy_bytes = 1;
  begin(setup);
  Host& listener = filled_listener(1);
  promote_for(listener, 800ms);
  EXPECT_TRUE(listener.listening());
  promote_for(listener, 300ms);
  EXPECT_TRUE(listener.whole());
}

TEST_F(Moves, AListenerThatRestartsTakesNoSecondCopy) {
  begin();
  Host& listener = filled_listener(1);
  stripe_->cut_power(listener);
  await_new_writes();
  stripe_->start(listener);
  promote_until({&listener}, [&] { return listener.whole(); });
  EXPECT_EQ(listener.mirror->replica().copied_bytes(), 0);
}

TEST_F(Moves, ADeadMirrorIsReplacedAndDoesNotComeBack) {
  begin();
  Host& old = host(0);
  stripe_->cut_power(old);
  world_.run_for(35s);
  ASSERT_TRUE(host(1).report().pledged);
  Host& heir = filled_listener(0);
  promote_until({&heir}, [&] { return heir.whole(); });
  stripe_->start(old);
  run_until([&] { return old.report().standing == Standing::stopped; });
  expect_recovery();
}

TEST_F(Moves, NothingMovesWhileAnotherMirrorIsAway) {
  begin();
  Host& listener = filled_listener(1);
  cut(0, 2), cut(1, 2);
  world_.run_for(1s);
  promote_for(listener, 2s);
  EXPECT_TRUE(listener.listening());
  EXPECT_TRUE(writes_within(1s));
}

TEST_F(Moves, TwoToolsNeverReplaceTwoMirrorsAtOnce) {
  begin();
  Host &one = filled_listener(1), &other = filled_listener(2);
  // The second asks while the first's move is in the log, and on only one disk.
  for (const Number number : {0, 1}) host(number).process->stall_disk(100ms);
  promote_for(other, 50ms);
  promote_until({&one, &other}, [&] {
    EXPECT_TRUE(stripe_->has_two_that_are_not_lost());
    return one.whole() && other.whole();
  });
  expect_recovery();
}

TEST_F(Moves, TheOldMirrorStaysUntilAnotherKnowsOfItsMove) {
  begin();
  Host& heir = filled_listener(1);
  const auto has_move = [&](Number number) {
    const mirror::Tail& tail = host(number).mirror->replica().tail();
    for (Index index = tail.base().index + 1; index <= tail.last().index; ++index) {
      if (tail.at(index).kind == Entry::kMove) return true;
    }
    return false;
  };
  for (Number number = 0; number < kMirrors; ++number) host(number).process->stall_disk(1h);
  promote_until({&heir}, [&] { return has_move(1); });
  // The old mirror is elected and commits its own move, and the others can write nothing more down.
  host(1).process->stall_disk(0s);
  stripe_->kill(2);
  stripe_->kill(0);
  stripe_->start(2);
  stripe_->start(0);
  const auto stall_if_it_has_the_move = [&](Number number) {
    const mirror::Replica& replica = host(number).mirror->replica();
    if (has_move(number) && replica.stored() == replica.tail().last()) host(number).process->stall_disk(1h);
  };
  for (const Time end = world_.now() + 2s; world_.now() < end; world_.run_for(10us))
    std::ranges::for_each(mirror::others(1), stall_if_it_has_the_move);
  ASSERT_EQ(host(0).report().starts[1].moves + host(2).report().starts[1].moves, 0);
  EXPECT_NE(host(1).report().standing, Standing::stopped);
  stripe_->kill(2);
  stripe_->kill(0);
  expect_recovery();
  EXPECT_TRUE(heir.whole());
}

TEST_F(Moves, TheThirdMirrorHasAllThatTheOldOneHelpedToCommit) {
  begin();
  Host& heir = filled_listener(1);
  host(2).process->stall_disk(500ms);
  await_new_writes();
  promote_until({&heir}, [&] { return host(0).report().starts[1].moves != 0; });
  EXPECT_GE(host(2).mirror->replica().stored().index, host(0).mirror->replica().applied());
  expect_recovery();
}

TEST_F(Moves, ANewMirrorCountsAsLostUntilItHasCaughtUp) {
  begin();
  Host& heir = filled_listener(1);
  promote_until({&heir}, [&] { return !heir.listening(); });
  EXPECT_TRUE(heir.report().lost);
  run_until([&] { return heir.whole(); });
  EXPECT_FALSE(heir.report().lost);
}

TEST_F(Moves, OnlyWhatIsOfNoUseGivesWay) {
  begin();
  const mirror::Start first = host(0).report().starts[1];
  Host& heir = filled_listener(1);
  stripe_->promote(heir);
  EXPECT_FALSE(heir.mirror->give_way({}));
  promote_until({&heir}, [&] { return heir.whole(); });
  EXPECT_FALSE(heir.mirror->give_way(first));
  EXPECT_FALSE(heir.mirror->give_way(heir.report().starts[1]));
  EXPECT_TRUE(filled_listener(2).mirror->give_way({}));
  expect_recovery();
}

TEST_F(Moves, TheLeadGoesToANewPreferenceAtOnceAndStays) {
  begin();
  for (Number number = 0; number < kMirrors; ++number) host(number).mirror->prefer(2);
  EXPECT_LT(time_to_replace(0), 300ms);
  const Term first = term();
  world_.run_for(10s);
  EXPECT_EQ(stripe_->leader(), 2);
  EXPECT_EQ(term(), first);
}

}  // namespace
}  // namespace fablock::detail::server::search
