// Calls whose link to one stripe stalls at each moment in turn, in the simulator.
#include <poll.h>

#include <future>
#include <thread>

#include "catalogue/lines.hpp"
#include "fablock/dataset.hpp"
#include "sim/net/servers.hpp"
#include "tests/raw/plain.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kTimeout = 100ms;
constexpr Duration kLatest = 2700ms;
constexpr Duration kStall = 4s;

struct Trial {
  static sim::Process& formatted(sim::World& world) {
    world.format({.peers = 4, .domains = 8, .size = 4 << 20, .dead_after = 20s, .stripes = 2});
    return world.start_process();
  }

  Trial() { append_all(both, bytes("old")).value(); }

  void stall(std::uint32_t stripe) {
    world.servers().wires().cut(process.number(), world.servers().server(stripe).machine(), kStall);
  }
  Texts rows(const Column& column) { return rows_locked(Column(rival.find(column.domain().name()).value())); }

  sim::World world{{.servers = {{}}}};
  sim::Process& process = formatted(world);
  Table table = process.open().value();
  Table rival = world.start_process().open().value();
  // The domains are dealt in turn, from stripe 1.
  Column far{table.domain("far", 16 * kPage).value()};
  Column near{table.domain("near", 16 * kPage).value()};
  std::array<Column, 2> both{far, near};
  Guard leading = table.domain("leader", kPage)->lock().value();
};

// What the call has sent lands only after the stall, and a rival is at work meanwhile. `judge` gets its
// result.
void at_every_moment(const auto& prepare, const auto& call, const auto& judge, Duration latest = kLatest) {
  for (const std::uint32_t stripe : {0, 1}) {
    bool cut_short = true;
    for (Duration before{}; cut_short && !testing::Test::HasFailure(); before += kSanitized ? 700us : 130us) {
      SCOPED_TRACE(detail::text("stripe ", stripe, " after ", before.count(), " ns"));
      Trial trial;
      prepare(trial);
      const Identity identity = trial.table.identity();
      auto caller = trial.process.async([&] { return call(trial); });
      trial.world.run_for(before);
      cut_short = !caller.done();
      trial.stall(stripe);
      trial.world.run_for(latest);
      ASSERT_TRUE(caller.done());
      for (const char* name : {"far", "near"}) {
        if (const Result<Domain> domain = trial.rival.find(name, kTimeout))
          std::ignore = domain->lock(kTimeout);
      }
      trial.world.run_for(kStall - latest + 500ms);
      judge(trial, caller.get());
      EXPECT_LT(trial.world.revoked_through(identity.seat), identity.life);
      EXPECT_TRUE(trial.table.domain("afterwards", kPage, 1s));
      EXPECT_THAT(check_catalogue(trial.world.memory(), trial.world.layout()), IsEmpty());
    }
  }
}

void nothing(Trial& /*trial*/) {}

// Only Errc::unavailable leaves it open.
template <class T>
void expect_truthful(const Result<T>& done, bool happened) {
  if (done.is(Errc::unavailable)) return;
  EXPECT_TRUE(done || done.is(Errc::timeout)) << done.error().what();
  EXPECT_EQ(bool(done), happened);
}

Texts rows_after(Trial& trial, const Receipt& receipt) {
  const Outcome outcome =
      receipt.outcome == Outcome::unknown ? settle(trial.rival, receipt.token).value() : receipt.outcome;
  return outcome == Outcome::committed ? Texts{"old", "new"} : Texts{"old"};
}

TEST(DeadlinesIgnoredByBegunCalls, Creation) {
  const auto free_two_indices = [](Trial& trial) {
    trial.table.domains(Texts{"one", "two"}, kPage).value();
    trial.table.remove_all(Texts{"one", "two"}).value();
  };
  const auto create = [](Trial& trial) { return trial.table.domain("new", kPage, kTimeout); };
  const auto judge = [](Trial& trial, const Result<Domain>& made) {
    expect_truthful(made, bool(trial.rival.find("new")));
    EXPECT_FALSE(trial.rival.domain("new", kPage, 1s)->lock(1s)->dirty());
  };
  at_every_moment(nothing, create, judge);
  at_every_moment(free_two_indices, create, judge);
}

TEST(DeadlinesIgnoredByBegunCalls, Removal) {
  for (const Texts& names : {Texts{"far"}, Texts{"far", "near"}}) {
    at_every_moment(
        nothing, [&](Trial& trial) { return trial.table.remove_all(names, kTimeout); },
        [&](Trial& trial, const Result<>& removed) {
          const bool gone = trial.rival.find("far").is(Errc::not_found);
          expect_truthful(removed, gone);
          if (!gone) {
            EXPECT_THAT(trial.rows(trial.far), ElementsAre("old"));
          }
          EXPECT_TRUE(trial.rival.remove_all(names, 1s));
        });
  }
}

// Otherwise its writes could land in the extent of a domain that is gone.
TEST(DeadlinesIgnoredByBegunCalls, NobodyGetsADomainWhoseRemovalIsOnItsWay) {
  Trial trial;
  const Domain theirs = trial.rival.find("far").value();
  const detail::Address state =
      detail::state_line(trial.world.layout(), detail::Access::open(theirs)->entry().index);
  trial.process.before_write(state, [&] { trial.stall(0); });
  EXPECT_TRUE(trial.table.remove_all(Texts{"far", "near"}, kTimeout).is(Errc::unavailable));
  EXPECT_TRUE(theirs.lock(1s).is(Errc::timeout));
  EXPECT_TRUE(theirs.lock(kStall).is(Errc::deleted));
}

TEST(DeadlinesIgnoredByBegunCalls, Growth) {
  const auto judge = [](Trial& trial, const Result<>& grown) {
    expect_truthful(grown, trial.rival.find("far")->size() == 64 * kPage);
    trial.far.append(bytes("new"), 1s).value();
    EXPECT_THAT(trial.rows(trial.far), ElementsAre("old", "new"));
  };
  at_every_moment(
      nothing, [](Trial& trial) { return trial.far.domain().grow(64 * kPage, kTimeout); }, judge);
  const auto as_holder = [](Trial& trial) -> Result<> {
    Result<Guard> guard = trial.far.domain().lock(kTimeout);
    if (!guard) return guard.error();
    Result<> grown = guard->grow(64 * kPage, kTimeout);
    if (guard->held()) detail::Access::give_back(*guard, Time::min());
    return grown;
  };
  at_every_moment(nothing, as_holder, judge);
}

void lose_in_a_growth(Trial& trial, Guard& guard) {
  const detail::Address copy =
      detail::delivery_line(trial.world.layout(), detail::Access::holding(guard)->entry().index);
  trial.process.before_write(copy, [&] { trial.stall(1); });
  ASSERT_TRUE(guard.grow(64 * kPage, kTimeout).is(Errc::unavailable));
  ASSERT_FALSE(guard.held());
}

bool is_readable(int descriptor) {
  pollfd watched{descriptor, POLLIN, 0};
  return poll(&watched, 1, 0) == 1 && watched.revents == POLLIN;
}

TEST(BegunCalls, LostGuardNeverCallsOnLoss) {
  Trial trial;
  Guard guard = trial.far.domain().lock().value();
  auto promise = std::make_shared<std::promise<Errc>>();
  std::future<Errc> heard = promise->get_future();  // It is broken if the callback is dropped.
  guard.on_loss([kept = std::move(promise)](const Error& cause) { kept->set_value(cause.code()); }).value();
  const int descriptor = guard.loss_descriptor().value();
  lose_in_a_growth(trial, guard);
  EXPECT_EQ(heard.get(), Errc::unavailable);
  trial.world.run_for(2 * kStall);
  EXPECT_TRUE(is_readable(descriptor));
  EXPECT_TRUE(guard.unlock().is(Errc::not_held));
  EXPECT_FALSE(is_readable(descriptor));
}

TEST(BegunCalls, UnlockOfEmptiedGuardWaitsForItsCallback) {
  Trial trial;
  Guard guard = trial.far.domain().lock().value();
  std::atomic<bool> began = false, ended = false;
  const auto callback = [&](const Error&) {
    began = true;
    std::this_thread::sleep_for(50ms);
    ended = true;
  };
  guard.on_loss(callback).value();
  lose_in_a_growth(trial, guard);
  while (!began) std::this_thread::yield();
  guard = {};
  EXPECT_TRUE(ended);
}

TEST(BegunCalls, FailedGrowUnlocksClean) {
  Trial trial;
  Guard guard = trial.far.domain().lock().value();
  lose_in_a_growth(trial, guard);
  EXPECT_TRUE(trial.rival.find("far")->lock(2 * kStall)->dirty());
  EXPECT_LT(trial.world.revoked_through(trial.table.identity().seat), trial.table.identity().life);
}

TEST(DeadlinesIgnoredByBegunCalls, RowForSeveralColumns) {
  at_every_moment(
      nothing, [](Trial& trial) { return append_all(trial.both, bytes("new"), kTimeout); },
      [](Trial& trial, const Receipt& receipt) {
        for (const Column& column : trial.both) EXPECT_EQ(trial.rows(column), rows_after(trial, receipt));
      });
}

TEST(DeadlinesIgnoredByBegunCalls, Truncation) {
  at_every_moment(
      nothing, [](Trial& trial) { return truncate_all(trial.both, {}, kTimeout); },
      [](Trial& trial, const Result<>& dropped) {
        expect_truthful(dropped, trial.rows(trial.far).empty());
        EXPECT_EQ(trial.rows(trial.far), trial.rows(trial.near));
      });
}

TEST(DeadlinesIgnoredByBegunCalls, DroppingFromADataset) {
  const auto open = [](const Table& table) {
    return Dataset::open(table, "set", {{"n", "int64"}}, 16 * kPage).value();
  };
  at_every_moment([&](Trial& trial) { open(trial.table).append({1}).value(); },
                  [](Trial& trial) -> Result<> {
                    const Result<Dataset> set = Dataset::find(trial.table, "set", kTimeout);
                    return set ? set->drop_before(1, kTimeout) : set.error();
                  },
                  [&](Trial& trial, const Result<>& dropped) {
                    expect_truthful(dropped, open(trial.rival).snapshot()->count().value() == 0);
                  });
}

TEST(SilentCall, AppendOutwaitsSilentServer) {
  at_every_moment([](Trial& trial) { trial.far.domain().lock()->mark_dirty(); },
                  [](Trial& trial) { return trial.far.append(bytes("new"), kTimeout); },
                  [](Trial& trial, const Receipt& receipt) {
                    EXPECT_EQ(trial.rows(trial.far), rows_after(trial, receipt));
                  });
}

TEST(SilentCall, LockedReadsOutwaitSilentServer) {
  at_every_moment(
      nothing, [](Trial& trial) { return read_all(trial.both, kTimeout); },
      [](Trial& trial, const auto&) { EXPECT_TRUE(bounds_all(trial.both, 1s)); });
  Token token;
  at_every_moment([&](Trial& trial) { token = trial.far.append(bytes("new")).token; },
                  [&](Trial& trial) { return settle(trial.table, token, kTimeout); },
                  [](Trial& trial, const Result<Outcome>& outcome) {
                    EXPECT_TRUE(!outcome || *outcome == Outcome::committed);
                    EXPECT_THAT(trial.rows(trial.far), ElementsAre("old", "new"));
                  });
}

TEST(SilentCall, FailingCallOutwaitsDeadline) {
  const auto with_one_held = [](Trial& trial) {
    const Guard in_the_way = trial.rival.find("near")->lock().value();
    return append_all(trial.both, bytes("new"), 0s);
  };
  at_every_moment(
      nothing, with_one_held,
      [](Trial& trial, const Receipt& receipt) {
        EXPECT_TRUE(receipt.is(Errc::timeout));
        EXPECT_THAT(trial.rows(trial.far), ElementsAre("old"));
      },
      600ms);
}

// A handler that returns must cost nothing if the server is back within a failover's time, and never a lock.
TEST(SilentCall, SignalInServerPauseCostsLocks) {
  const auto interrupted = [](Trial& trial) {
    const detail::Interruption signal([] { return true; });
    return append_all(trial.both, bytes("new"), 1h);
  };
  at_every_moment(nothing, interrupted, [](Trial& trial, const Receipt& receipt) {
    EXPECT_TRUE(trial.leading.check());
    for (const Column& column : trial.both) EXPECT_EQ(trial.rows(column), rows_after(trial, receipt));
  });
  for (Duration before{}; before < 1ms; before += 50us) {
    Trial trial;
    auto caller = trial.process.async([&] { return interrupted(trial); });
    trial.world.run_for(before);
    trial.world.servers().server(1).pause_for(1500ms);
    EXPECT_NE(caller.get().outcome, Outcome::unknown);
  }
}

TEST(SilentCall, BackupIgnoresDeadline) {
  const TemporaryFolder folder;
  int made = 0;
  const auto back_up = [&](Trial& trial) {
    return trial.table.back_up(folder.file(std::to_string(++made)), kTimeout);
  };
  at_every_moment([](Trial& trial) { trial.leading.unlock().value(); }, back_up,
                  [](Trial& trial, const Result<BackedUp>&) {
                    for (const Column& column : trial.both) EXPECT_FALSE(column.domain().lock(1s)->dirty());
                  },
                  3500ms);
}

TEST(SilentCall, SeatlessReadsIgnoreDeadlineAndStop) {
  Trial trial;
  const DomainReader reader = seatless(trial.process, "leader");
  const auto domain =
      std::make_shared<detail::SeatlessDomain>(trial.process.platform(), trial.process.pool(), "far");
  trial.stall(1);
  std::string text(1, '?');
  const Time began = trial.world.now();
  EXPECT_TRUE(reader.peek(std::array{into(0, text)}, kTimeout).is(Errc::timeout));
  EXPECT_LT(trial.world.now() - began, 500ms);

  std::stop_source stop;
  stop.request_stop();
  const StopScope scope(stop.get_token());
  EXPECT_TRUE(domain->call([](const detail::Ring& ring) { return ring.read_head(); }).is(Errc::cancelled));
}

TEST(SilentCall, DeadStripeStopsOthers) {
  for (Duration before{}; before < 1ms; before += 50us) {
    Trial trial;
    const Domain healthy = trial.table.domain("healthy", kPage).value();
    Guard held = healthy.lock().value();
    const Guard in_the_way = trial.rival.find("near")->lock().value();
    trial.world.at(trial.world.now() + before, [&] { trial.stall(1); });
    EXPECT_TRUE(lock_all(std::array{trial.far.domain(), trial.near.domain()}, kTimeout).is(Errc::timeout));
    EXPECT_TRUE(held.check());
    EXPECT_TRUE(held.unlock());
    EXPECT_TRUE(healthy.lock(kTimeout));
  }
}

TEST(SilentCall, TimedOutCreationKeepsCatalogue) {
  Trial trial;
  trial.table.domain("healthy", kPage).value();
  trial.stall(1);
  EXPECT_TRUE(trial.table.domain("new", kPage, kTimeout).is(Errc::timeout));
  EXPECT_TRUE(trial.rival.remove("healthy", kTimeout));
  EXPECT_TRUE(trial.leading.grow(2 * kPage, kTimeout).is(Errc::timeout));
  EXPECT_TRUE(trial.rival.remove("near", kTimeout));
}

TEST(SilentCall, TimedOutDatasetIsCreated) {
  const auto create = [](Trial& trial) {
    return Dataset::open(trial.table, "set", {{"n", "int64"}}, 16 * kPage, kTimeout);
  };
  at_every_moment(nothing, create, [](Trial& trial, const Result<Dataset>& made) {
    expect_truthful(made, bool(trial.rival.find("set")));
  });
}

TEST(SilentCall, CutCommitStopsOtherStripes) {
  Trial trial;
  const Domain healthy = trial.table.domain("healthy", kPage).value();
  const detail::Address rows = detail::Access::open(trial.far.domain())->entry().extent.address;
  trial.process.before_write(rows + detail::kLineBytes, [&] { trial.stall(1); });
  ASSERT_FALSE(trial.process.async([&] { return append_all(trial.both, bytes("new"), kTimeout); }).get());
  EXPECT_TRUE(healthy.lock(kTimeout));
}

void crash_in(Trial& trial, const Column& column) {
  sim::Process& victim = trial.world.start_process();
  const Guard held = victim.open()->find(column.domain().name())->lock().value();
  victim.kill();
  trial.world.revoke(victim.identity().seat, victim.identity().life);
  trial.world.run_for(1s);
}

TEST(SilentCall, OldCrashTiesColumnToEveryStripe) {
  Trial trial;
  crash_in(trial, trial.near);
  trial.stall(1);
  EXPECT_TRUE(trial.near.append(bytes("new"), kTimeout).dirty);
  EXPECT_THAT(trial.rows(trial.near), ElementsAre("old", "new"));
}

TEST(SilentCall, DirtyDomainNeedsStripeZero) {
  Trial trial;
  crash_in(trial, trial.far);
  trial.far.append(bytes("repairs")).value();
  trial.stall(0);
  EXPECT_TRUE(trial.far.append(bytes("new"), kTimeout).dirty);
  EXPECT_THAT(rows_locked(trial.far), ElementsAre("old", "repairs", "new"));
}

}  // namespace
}  // namespace fablock::test
