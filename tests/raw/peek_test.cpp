// Reads with no lock: what they give, what they cost, and what they refuse.
#include <gtest/gtest-spi.h>

#include "raw/glance.hpp"
#include "tests/raw/plain.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;

struct Peek : testing::Test {
  Scene scene;
  Peer& writer = scene.join();
  Domain written = writer.table.domain("plain", kPage).value();
  Peer& reader = scene.join();
  Domain domain = reader.table.find("plain").value();
};

TEST_F(Peek, GivesWhatTheLastOwnerLeftAndZerosBeyond) {
  EXPECT_EQ(peek_text(domain, 0, kPage), std::string(kPage, '\0'));
  Guard guard = written.lock().value();
  guard.write(61, bytes("hello")).value();
  guard.unlock().value();
  std::string one(3, '?'), other(4, '?'), blank(2, '?');
  const Seen seen = domain.peek(std::array{into(63, one), into(61, other), into(kPage - 2, blank)}).value();
  EXPECT_EQ(one + other + blank, std::string("llohell\0\0", 9));
  EXPECT_EQ(seen.epoch, guard.epoch());
  EXPECT_FALSE(seen.dirty);
}

TEST_F(Peek, WritesNothingAndTakesFourAccesses) {
  write_text(written, 0, "hello");
  const auto writes = std::make_shared<int>();
  scene.world.on_step([writes, mine = &reader.process, seats_end = scene.world.layout().bucket(0)](
                          sim::Process& process, const sim::Step& step) {
    if (&process == mine && step.kind == sim::Step::Kind::write && step.address >= seats_end) ++*writes;
  });
  const std::uint64_t before = scene.world.thread_accesses();
  EXPECT_EQ(peek_text(domain, 0, 5), "hello");
  EXPECT_EQ(scene.world.thread_accesses() - before, 4U);
  EXPECT_EQ(*writes, 0);
}

TEST_F(Peek, PassesAHolderThatHasNotWritten) {
  write_text(written, 0, "old");
  Guard guard = written.lock().value();
  EXPECT_EQ(peek_text(domain, 0, 3), "old");
  guard.write(0, bytes("new")).value();
  std::string text(3, '?');
  EXPECT_TRUE(domain.peek(std::array{into(0, text)}, 1ms).is(Errc::timeout));
  const Result<Seen> refused = seatless(reader.process, "plain").peek(std::array{into(0, text)}, 1ms);
  EXPECT_TRUE(refused.is(Errc::timeout));
  EXPECT_THAT(refused.error().what(), HasSubstr(detail::text("seat ", writer.table.identity().seat)));
}

// A look that finds the domain grown is made again, and by then a dead writer may have an heir.
TEST_F(Peek, PeekNamesAnOwnerThatHasNotWritten) {
  const detail::SeatlessDomain stale(reader.process.platform(), reader.process.pool(), "plain");
  written.grow(2 * kPage).value();
  Guard dead = written.lock().value();
  dead.write(0, bytes("half")).value();
  scene.revoke(writer);
  detail::Glance glance;
  std::optional<Guard> heir;
  int looks = 0;
  const Result<bool> valid = stale.call([&](const detail::Ring& ring) {
    if (++looks == 2) heir = domain.lock().value();
    return glance.read(ring, stale.costs(), {});
  });
  ASSERT_TRUE(valid.value());
  EXPECT_EQ(glance.seen().epoch + 1, heir.value().epoch());
}

TEST_F(Peek, SaysThatTheDomainIsDirtyUntilItIsMarkedClean) {
  Guard guard = written.lock().value();
  guard.write(0, bytes("half")).value();
  scene.revoke(writer);
  std::string text(4, '?');
  EXPECT_TRUE(seatless(reader.process, "plain").peek(std::array{into(0, text)})->dirty);
  EXPECT_EQ(text, "half");
  EXPECT_TRUE(domain.peek(std::array{into(0, text)})->dirty);
  domain.lock()->mark_clean();
  EXPECT_FALSE(domain.peek(std::array{into(0, text)})->dirty);
}

TEST_F(Peek, ARevokedReaderIsToldOnceByWhicheverCallComesFirst) {
  write_text(written, 0, "hello");
  for (const bool by_a_peek : {true, false}) {
    EXPECT_EQ(peek_text(domain, 0, 5), "hello");
    scene.revoke(reader);
    EXPECT_TRUE(by_a_peek ? domain.peek(std::span<Read>()).is(Errc::revoked)
                          : domain.lock().is(Errc::revoked));
  }
  EXPECT_EQ(peek_text(domain, 0, 5), "hello");
  EXPECT_FALSE(written.lock()->dirty());
}

TEST_F(Peek, StepsThatAWriterInterruptsRunAgainAndAtLastUnderTheLock) {
  write_text(written, 0, "0");
  int runs = 0;
  const Seen seen = domain
                        .peek([&](Moment& moment) {
                          std::string first(1, '?'), second(1, '?');
                          moment.read(std::array{into(0, first)}).value();
                          if (Result<Guard> guard = written.try_lock())
                            guard->write(0, bytes(std::to_string(++runs % 10))).value();
                          moment.read(std::array{into(0, second)}).value();
                          EXPECT_EQ(first, second);
                        })
                        .value();
  EXPECT_GT(runs, 1);
  EXPECT_EQ(seen.epoch + 2, written.lock()->epoch());
}

TEST_F(Peek, WhatTheStepsThrowReachesTheCallerAndLeavesTheDomainClean) {
  EXPECT_TRUE(domain.peek([](Moment&) { throw Error(Errc::revoked, "of another table"); }).is(Errc::revoked));
  const auto throw_once_locked = [&](Moment& moment) {
    std::string text(1, '?');
    moment.read(std::array{into(0, text)}).value();
    Result<Guard> guard = written.try_lock();
    if (!guard) throw std::logic_error("mine");
    guard->write(0, bytes("x")).value();
    guard->unlock().value();
    moment.read(std::array{into(0, text)}).value();
  };
  EXPECT_THROW(std::ignore = domain.peek(throw_once_locked), std::logic_error);
  EXPECT_FALSE(written.try_lock()->dirty());
}

TEST_F(Peek, RefusesBadRangesColumnsAndDeletedDomains) {
  std::string text(2, '?');
  EXPECT_TRUE(domain.peek(std::array{into(kPage - 1, text)}).is(Errc::out_of_range));
  EXPECT_TRUE(domain.peek(std::array{into(~0ULL, text)}).is(Errc::out_of_range));
  EXPECT_TRUE(domain.peek(Steps()).is(Errc::invalid_argument));
  Column(written).append(bytes("row")).value();
  EXPECT_TRUE(domain.peek(std::array{into(0, text)}).is(Errc::invalid_argument));
  writer.table.remove("plain").value();
  EXPECT_TRUE(domain.peek(std::array{into(0, text)}).is(Errc::deleted));
  write_text(writer.table.domain("plain", kPage).value(), 0, "new");
  EXPECT_TRUE(domain.peek(std::array{into(0, text)}).is(Errc::deleted));
}

TEST(BlockedPeek, CrashInATransactionBlocksPeeksUnderNextHolder) {
  Scene scene;
  Peer& writer = scene.join();
  Guard guard = writer.table.domain("x", kPage)->lock().value();
  guard.write(0, bytes("old")).value();
  Peer& standby = scene.join();
  auto waiting = standby.process.async([&] { return standby.table.find("x")->lock(); });
  scene.world.run_for(1ms);
  writer.process.before_write(scene.entry("x").extent.address, [&] { writer.process.kill(sim::Fate::lost); });
  std::ignore = guard.write_all(std::array{Write{0, bytes("new")}});
  const Guard heir = waiting.get().value();
  const Domain domain = scene.join().table.find("x").value();
  std::string text(3, '?');
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(domain.peek(std::array{into(0, text)}, 10ms)), "domain.peek");
}

TEST(BlockedPeek, RestlessWritersDriveAPeekToTheLock) {
  Scene scene;
  const Domain written = scene.join().table.domain("x", kPage).value();
  write_text(written, 0, "a");
  bool writer_kept_out = false;
  const auto steps = [&](Moment& moment) {
    std::string text(1, '?');
    if (!moment.read(0, into(0, text).into)) return;
    Result<Guard> guard = written.try_lock();
    writer_kept_out = !guard || !guard->write(0, bytes("b")) || !guard->unlock();
    std::ignore = moment.read(0, into(0, text).into);
  };
  EXPECT_TRUE(scene.join().table.find("x")->peek(steps));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(writer_kept_out), "writer_kept_out");
}

}  // namespace
}  // namespace fablock::test
