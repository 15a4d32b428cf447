#include "fablock/mutex.hpp"

#include <future>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "region_test.hpp"

namespace fablock::test {
namespace {

using namespace std::chrono_literals;

struct Failure : std::exception {};

class MutexTest : public RegionTest {
 protected:
  // A Mutex whose recovery counts its calls and then does `recover`.
  Mutex mutex(std::string_view name, const Mutex::Recover& recover = &Guard::mark_clean) {
    return {table.domain(name).value(), [this, recover](Guard& guard) {
              ++notices;
              recover(guard);
            }};
  }

  Guard other_peer_locks(std::string_view name) { return other.domain(name)->lock(kPatience).value(); }
  void make_dirty(std::string_view name) { other_peer_locks(name).mark_dirty(); }
  bool is_dirty(std::string_view name) { return other_peer_locks(name).dirty(); }

  Table table = open();
  Table other = open();
  std::atomic<int> notices = 0;
};

TEST_P(MutexTest, ReadersOfTwoPeersNeverSeeHalfOfAWrite) {
  Mutex mine = mutex("a"), others(other.domain("a").value(), &Guard::mark_clean);
  const auto work = [](Mutex& shared, int writes_every) {
    for (std::uint64_t turn = 1; turn <= 100; ++turn) {
      std::array<std::uint64_t, 2> halves{};
      if (turn % writes_every == 0) {
        const std::scoped_lock lock(shared);
        for (const std::uint64_t at : {0, 8})
          shared.guard().write(at, std::as_bytes(std::span(&turn, 1))).value();
      }
      const std::shared_lock lock(shared);
      shared.shared_guard().read(0, std::as_writable_bytes(std::span(halves))).value();
      EXPECT_EQ(halves[0], halves[1]);
    }
  };
  std::vector<std::jthread> threads;
  for (const int writes_every : {7, 19, 1000}) {
    for (Mutex* shared : {&mine, &others}) threads.emplace_back(work, std::ref(*shared), writes_every);
  }
  threads.clear();
  EXPECT_EQ(notices, 0);
  EXPECT_THROW(mine.shared_guard(), Error);
}

TEST_P(MutexTest, ExitUnderStaticMutexLeavesClean) {
  mutex("a").lock();
  EXPECT_TRUE(is_dirty("a"));
}

TEST_P(MutexTest, CancelledThreadLeavesClean) {
  const auto leaves_dirty = [&](std::string_view name, void (*ending)()) {
    std::thread([&] {
      const Guard guard = table.domain(name)->lock().value();
      ending();
    }).join();
    return is_dirty(name);
  };
  EXPECT_FALSE(leaves_dirty("returns", [] {}));
  EXPECT_TRUE(leaves_dirty("exits", [] { pthread_exit(nullptr); }));
  EXPECT_TRUE(leaves_dirty("cancelled", [] { pthread_cancel(pthread_self()), pthread_testcancel(); }));
}

// Its destructor locks, as that of a helper does which has let the mutex go for a slow call.
struct Relock {
  ~Relock() { mutex.lock(); }
  Mutex& mutex;
};

// The mutex is locked while one exception is in flight, and unlocked by a second.
void throw_twice(Mutex& mutex, const std::function<void()>& between) {
  try {
    const Relock relock{mutex};
    throw std::runtime_error("the slow call failed");
  } catch (const std::runtime_error&) {
    const std::unique_lock section(mutex, std::adopt_lock);
    between();
    throw;
  }
}

TEST_P(MutexTest, SecondExceptionLeavesClean) {
  Mutex a = mutex("a");
  const auto write_half = [&] { a.guard().write(0, std::as_bytes(std::span("half"))).value(); };
  EXPECT_THROW(throw_twice(a, write_half), std::runtime_error);
  EXPECT_TRUE(is_dirty("a"));
}

TEST_P(MutexTest, SecondExceptionLeavesAnUnusedGuardDirty) {
  Mutex a = mutex("a");
  EXPECT_THROW(throw_twice(a, [] {}), std::runtime_error);
  EXPECT_TRUE(is_dirty("a"));
}

TEST_P(MutexTest, MutexRelockInStopScopeTimesOut) {
  Mutex a = mutex("a");
  const std::stop_source source;
  const StopScope scope(source.get_token());
  const std::scoped_lock lock(a);
  EXPECT_TRUE(detail::attempt([&] { a.lock(); }).is(Errc::invalid_argument));
}

TEST_P(MutexTest, AUniqueLockKeepsOtherPeersOutUntilItEnds) {
  Mutex a = mutex("a");
  {
    const std::unique_lock lock(a);
    EXPECT_TRUE(other.domain("a")->try_lock().is(Errc::busy));
  }
  EXPECT_FALSE(is_dirty("a"));
  EXPECT_EQ(notices, 0);
}

TEST_P(MutexTest, TheTimedLocksGiveUpOnAHeldDomain) {
  Mutex a = mutex("a");
  Guard held = other_peer_locks("a");
  EXPECT_FALSE(std::unique_lock(a, std::try_to_lock));
  EXPECT_FALSE(std::unique_lock(a, 5ms));
  EXPECT_FALSE(std::unique_lock(a, std::chrono::system_clock::now() + 5ms));
  held.unlock().value();
  EXPECT_TRUE(
      std::unique_lock(a, std::chrono::time_point<std::chrono::system_clock, std::chrono::hours>::max()));
}

TEST_P(MutexTest, RecoveryRunsBeforeTheSectionOfADirtyDomain) {
  make_dirty("a");
  Mutex a = mutex("a");
  {
    const std::scoped_lock lock(a);
    EXPECT_EQ(notices, 1);
  }
  EXPECT_FALSE(is_dirty("a"));
}

TEST_P(MutexTest, ARecoveryThatDoesNothingLeavesTheNoticeForTheNextOwner) {
  make_dirty("a");
  Mutex a = mutex("a", [](Guard&) {});
  for (int turn = 0; turn < 3; ++turn) const std::scoped_lock lock(a);
  EXPECT_EQ(notices, 3);
  EXPECT_TRUE(is_dirty("a"));
}

TEST_P(MutexTest, ARecoveryThatThrowsReleasesTheDomainDirty) {
  make_dirty("a");
  Mutex a = mutex("a", [](Guard& guard) {
    guard.mark_clean();
    throw Failure();
  });
  EXPECT_THROW(a.lock(), Failure);
  EXPECT_TRUE(is_dirty("a"));
  EXPECT_THROW(a.lock(), Failure);
}

TEST_P(MutexTest, ThereIsNoMutexWithoutARecovery) {
  EXPECT_THROW(Mutex(table.domain("a").value(), nullptr), Error);
}

TEST_P(MutexTest, AnExceptionLeavesEveryDomainOfAScopedLockDirty) {
  Mutex a = mutex("a");
  Mutex b = mutex("b");
  const auto section = [&] {
    const std::scoped_lock lock(a, b);
    throw Failure();
  };
  EXPECT_THROW(section(), Failure);
  EXPECT_TRUE(is_dirty("a"));
  EXPECT_TRUE(is_dirty("b"));
}

TEST_P(MutexTest, BackingOffFromASecondDomainLosesNoNoticeOfTheFirst) {
  make_dirty("a");
  Mutex a = mutex("a", [](Guard&) {});
  Mutex b = mutex("b");
  const Guard held = other_peer_locks("b");
  if (GetParam() == "tcp") {
    // The same steps, but a try of the first domain would give up on a server that is late.
    const std::scoped_lock first(a);
    EXPECT_FALSE(b.try_lock());
  } else {
    EXPECT_EQ(std::try_lock(a, b), 1);
  }
  EXPECT_EQ(notices, 1);
  EXPECT_TRUE(is_dirty("a"));
}

TEST_P(MutexTest, ScopedLocksInOppositeOrdersLoseNoIncrementAndDoNotLivelock) {
  constexpr std::uint64_t kTurns = 50;
  const auto count = [](Guard& guard, std::uint64_t add) {
    std::uint64_t value = 0;
    guard.read(0, std::as_writable_bytes(std::span(&value, 1))).value();
    value += add;
    guard.write(0, std::as_bytes(std::span(&value, 1))).value();
    return value;
  };
  const auto work = [&](Mutex& first, Mutex& second, Mutex& counter) {
    for (std::uint64_t turn = 0; turn < kTurns; ++turn) {
      const std::scoped_lock lock(first, second);
      count(counter.guard(), 1);
    }
  };
  Mutex a = mutex("a");
  Mutex b = mutex("b");
  Mutex other_a(other.domain("a").value(), &Guard::mark_clean);
  Mutex other_b(other.domain("b").value(), &Guard::mark_clean);
  const std::uint64_t before = (std::scoped_lock(a), count(a.guard(), 0));
  {
    const std::jthread one([&] { work(a, b, a); });
    const std::jthread two([&] { work(b, a, a); });
    work(other_b, other_a, other_a);
  }
  const std::scoped_lock lock(a);
  EXPECT_EQ(count(a.guard(), 0) - before, 3 * kTurns);
  EXPECT_LT(a.guard().epoch(), 20 * 3 * kTurns);
}

TEST_P(MutexTest, ARevokedSectionCannotWriteThroughTheGuardOfTheNextThread) {
  Mutex a = mutex("a");
  std::unique_lock stale(a);
  revoke(table.identity());
  EXPECT_TRUE(a.guard().check().is(Errc::revoked));
  EXPECT_TRUE(is_dirty("a"));  // The domain is free now, and the next life may take it.

  const auto next_thread_locks = [&](auto timeout) {
    return std::async(std::launch::async, [&] { return std::unique_lock(a, timeout).owns_lock(); }).get();
  };
  EXPECT_FALSE(next_thread_locks(500ms));
  EXPECT_TRUE(a.guard().write(0, std::as_bytes(std::span("late"))).is(Errc::revoked));
  stale.unlock();
  EXPECT_TRUE(next_thread_locks(kPatience));
  EXPECT_EQ(notices, 1);
}

TEST_P(MutexTest, ADeletedDomainIsAnErrorAndNotABusyOne) {
  Mutex a = mutex("a");
  other.remove("a").value();
  EXPECT_THROW(std::unique_lock(a, kPatience), Error);
}

FABLOCK_ON_EVERY_REGION(MutexTest);

}  // namespace
}  // namespace fablock::test
