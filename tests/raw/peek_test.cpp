// Reads with no lock: what they give, what they cost, and what they refuse.
#include <gtest/gtest-spi.h>

#include "catalogue/lines.hpp"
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

constexpr std::size_t kTooMuchToCopy = 300 << 10;

TEST_F(Peek, StepsThatAWriterInterruptsRunAgainAndAtLastUnderTheLock) {
  written.grow(kTooMuchToCopy).value();
  write_text(written, 0, "0");
  int runs = 0;
  const Seen seen = domain
                        .peek([&](Moment& moment) {
                          std::string first(kTooMuchToCopy, '?'), second(kTooMuchToCopy, '?');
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
  written.grow(kTooMuchToCopy).value();
  const auto throw_once_locked = [&](Moment& moment) {
    std::string text(kTooMuchToCopy, '?');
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

// A writer has died in a transaction that was committed, and a standby has been handed its domain.
struct BlockedPeek : testing::Test {
  BlockedPeek() {
    guard.write(0, bytes("old")).value();
    auto waiting = standby.process.async([&] { return standby.table.find("x")->lock(); });
    scene.world.run_for(1ms);
    writer.process.before_write(scene.entry("x").extent.address,
                                [&] { writer.process.kill(sim::Fate::lost); });
    std::ignore = guard.write_all(std::array{Write{0, bytes("new")}});
    heir = waiting.get().value();
  }

  Result<Seen> peek() { return domain.peek(std::array{into(0, text)}, 10ms); }

  Scene scene;
  Peer& writer = scene.join();
  Guard guard = writer.table.domain("x", kPage)->lock().value();
  Peer& standby = scene.join();
  Peer& reader = scene.join();
  const Domain domain = reader.table.find("x").value();
  Guard heir;
  std::string text = "???";
};

TEST_F(BlockedPeek, CrashInATransactionBlocksPeeksUnderNextHolder) {
  const Seen seen = peek().value();
  EXPECT_EQ(text, "new");
  EXPECT_TRUE(seen.dirty);
  EXPECT_EQ(seen.epoch + 1, heir.epoch());
}

TEST_F(BlockedPeek, AnHeirThatHasOnlyReadIsPassedUntilItWrites) {
  heir.read(0, into(0, text).into).value();
  EXPECT_TRUE(peek());
  EXPECT_EQ(text, "new");
  heir.write(0, bytes("own")).value();
  EXPECT_TRUE(peek().is(Errc::timeout));
}

TEST_F(BlockedPeek, AnHeirsOwnTransactionIsNotTakenForTheInheritedOne) {
  standby.process.before_write(scene.entry("x").extent.address + kPage / 2,
                               [&] { standby.process.pause_for(20ms); });
  auto writing = standby.process.async([&] {
    return heir.write_all(std::array{Write{kPage / 2, bytes("own")}});
  });
  scene.world.run_for(1ms);
  EXPECT_TRUE(peek().is(Errc::timeout));
  EXPECT_TRUE(writing.get());
}

TEST_F(BlockedPeek, AnHeirThatDeletesTheDomainIsNoticedBetweenTwoReads) {
  detail::Glance glance;
  const detail::SeatlessDomain seatless(reader.process.platform(), reader.process.pool(), "x");
  const auto look = [&] {
    return seatless.call([&](const detail::Ring& ring) { return glance.read(ring, seatless.costs(), {}); });
  };
  ASSERT_TRUE(look().value());
  // As a deletion begins, with the record as it was.
  const detail::DomainEntry entry = scene.entry("x");
  const detail::Layout& layout = scene.world.layout();
  const auto fabric = standby.process.pool()->administer();
  detail::Line state = detail::read_line(*fabric, detail::state_line(layout, entry.index));
  detail::put_state(layout, entry.index, {.erasing = true, .generation = entry.generation}, state);
  detail::write_line(*fabric, detail::state_line(layout, entry.index), state);
  EXPECT_FALSE(look().value());
}

// Its steps follow a chain of pointers, and a writer tries to come between each two reads.
struct RestlessWriter : Peek {
  // Gives how often the writer was kept out.
  int peek_along(int links) {
    written.grow(links * kPage).value();
    write_text(written, 0, "a");
    int kept_out = 0;
    const auto steps = [&](Moment& moment) {
      std::string first(1, '?'), last(1, '?');
      moment.read(std::array{into(0, first)}).value();
      Result<Guard> guard = written.try_lock();
      kept_out += guard && guard->write(0, bytes(first == "a" ? "b" : "a")) && guard->unlock() ? 0 : 1;
      for (int link = links - 1; link >= 0; --link) moment.read(std::array{into(link * kPage, last)}).value();
      EXPECT_EQ(first, last);
    };
    EXPECT_TRUE(domain.peek(steps));
    return kept_out;
  }
};

TEST_F(RestlessWriter, RestlessWritersDriveAPeekToTheLock) { EXPECT_EQ(peek_along(10), 0); }

// A known issue.
TEST_F(RestlessWriter, LongChainOfReadsKeepsWritersOut) {
  const int kept_out = peek_along(20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept_out, 0), "kept_out");
  EXPECT_LE(kept_out, 1);
}

}  // namespace
}  // namespace fablock::test
