// Real processes, for what a simulator cannot show: fork() and SIGSTOP.
#include "fabric/locate.hpp"
#include "membership/lives.hpp"
#include "tests/faults/cluster.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

constexpr std::array kOneByte{std::byte{1}};

std::byte first_byte(Guard& guard) {
  std::byte found{};
  guard.read(0, {&found, 1}).value();
  return found;
}

TEST(ForkedChild, ThatExitsLeavesItsParentHolding) {
  const TemporaryRegion region;
  const Domain domain = region.open().domain(kDomainName).value();
  Guard held = domain.lock().value();
  Child child([&] {
    const bool refused = domain.try_lock().is(Errc::forked) && held.write(0, kOneByte).is(Errc::forked);
    held = {};
    return refused ? 0 : 1;
  });
  EXPECT_EQ(child.wait(), 0);

  EXPECT_THAT(region.open().domain(kDomainName)->try_lock(), FailsWith(Errc::busy));
  EXPECT_EQ(first_byte(held), std::byte{0});
  EXPECT_TRUE(held.unlock());
}

TEST(ForkedChild, NeitherKeepsADeadParentsLockAliveNorWrites) {
  struct Signals {
    std::atomic<bool> forked, reclaimed, answered, refused;
  };
  const TemporaryRegion region;
  const Shared<Signals> signals;
  Child parent([&]() -> int {
    Guard held = region.open().domain(kDomainName)->lock().value();
    // Not a Child, which would die with its parent.
    if (fork() == 0) {
      signals->forked = true;
      eventually([&] { return signals->reclaimed.load(); });
      signals->refused = held.write(0, kOneByte).is(Errc::forked) && held.unlock().is(Errc::forked);
      signals->answered = true;
      _exit(0);
    }
    wait_to_be_killed();
  });
  ASSERT_TRUE(eventually([&] { return signals->forked.load(); }));
  const Domain domain = region.open().domain(kDomainName).value();
  parent.kill();

  Guard next = domain.lock(60s).value();
  EXPECT_TRUE(next.dirty());
  signals->reclaimed = true;
  ASSERT_TRUE(eventually([&] { return signals->answered.load(); }));
  EXPECT_TRUE(signals->refused);
  EXPECT_EQ(first_byte(next), std::byte{0});
}

TEST(StoppedHolder, LandsNothingOnceRevokedAndIsTold) {
  const TemporaryRegion region;
  const Shared<std::atomic<std::int64_t>> writing_from_seat;
  *writing_from_seat = -1;
  Child holder([&] {
    const Table table = region.open();
    Guard guard = table.domain(kDomainName)->lock().value();
    Result<> written;
    while ((written = guard.write(0, kOneByte))) *writing_from_seat = table.identity().seat;
    return written.is(Errc::revoked) ? 0 : 1;
  });
  ASSERT_TRUE(eventually([&] { return *writing_from_seat >= 0; }));
  const Domain domain = region.open().domain(kDomainName).value();
  holder.pause();

  const auto seat = static_cast<Seat>(*writing_from_seat);
  const auto pool = detail::open_pool(region.path(), {});
  ASSERT_TRUE(eventually([&] {
    pool->revoke(seat, {.life = detail::kLifeStep, .cause = detail::Cause::by_operator});
    return pool->revoked_through(seat) == detail::kLifeStep;
  }));
  Guard next = domain.lock(60s).value();
  EXPECT_TRUE(next.dirty());
  next.write(0, std::array{std::byte{2}}).value();
  holder.resume();
  EXPECT_EQ(holder.wait(), 0);
  EXPECT_EQ(first_byte(next), std::byte{2});
}

}  // namespace
}  // namespace fablock::test
