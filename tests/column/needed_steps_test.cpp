// Steps of columns, transactions and the catalogue that guard against something too rare for a search to
// meet.
#include "catalogue/lines.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/truncation.hpp"
#include "column/frame.hpp"
#include "column/ring_copy.hpp"
#include "fablock/raw.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using detail::Address;
using detail::Fabric;
using detail::Line;
using detail::Ring;

const Bytes kRow = bytes("row");

class NeededColumnStep : public testing::Test, public Scene {
 protected:
  NeededColumnStep() : Scene(1, table_of_four()) {}

  const detail::Layout& layout = world.layout();
  Fabric& memory = world.memory();
  Peer& peer = join();
};

TEST_F(NeededColumnStep, SaysThatAnErasureIsOver) {
  peer.column("x").append(kRow).value();
  truncate_all(peer.column("x"));
  EXPECT_FALSE((Ring{memory, layout, entry("x")}.read_head_line().erasing));
}

// The ring is full, so the new row lies where the dropped one did. The heir's first turn erases only a part.
TEST_F(NeededColumnStep, KeepsAnInheritedErasureOffTheRowThatItsReleaseCommits) {
  const Column column = peer.column("x", 64 * kPage);
  column.append(bytes(pattern(64 * kPage - 64))).value();
  Peer& victim = join();
  victim.column("y").append(kRow).value();
  victim.process.before_write(head_line(layout, entry("x").index),
                              [&] { victim.process.kill(sim::Fate::lost); });
  std::ignore = fablock::truncate_all(victim.columns({"x", "y"}));
  ASSERT_FALSE(victim.process.alive()) << "the scene was not set";

  const std::string row = pattern(48 * kPage, 1);
  column.append(bytes(row)).value();
  EXPECT_TRUE(rows_unlocked(column) == Texts{row});
}

TEST_F(NeededColumnStep, LetsReadersInWhileADeadWritersHeirOnlyHolds) {
  Guard dead = peer.column("x").domain().lock().value();
  dead.write(0, kRow).value();
  Peer& heir = join();
  auto waiting = heir.process.async([&] { return heir.column("x").domain().lock().value(); });
  world.run_for(1ms);
  peer.process.kill();
  const Guard held = waiting.get();
  std::array<std::byte, 3> into;
  EXPECT_TRUE(join().column("x").domain().peek(std::array{Read{0, into}}, 1ms));
}

// A backup that finds the head line unchanged goes by comparing the bytes.
TEST_F(NeededColumnStep, ChangesTheHeadLineBeforeAByteIsWrittenAgain) {
  Guard guard = peer.column("x").domain().lock().value();
  guard.write(0, kRow).value();
  const Address head = head_line(layout, entry("x").index);
  const Line before = detail::read_line(memory, head);
  Line at_the_write = before;
  peer.process.before_write(entry("x").extent.address,
                            [&] { at_the_write = detail::read_line(memory, head); });
  guard.write(0, kRow).value();
  EXPECT_NE(at_the_write, before);
}

// The read may have seen the next owner's bytes.
TEST_F(NeededColumnStep, DeniesPlainBytesToAnOwnerThatWasRevokedDuringTheRead) {
  peer.column("x").domain().lock()->write(0, kRow).value();
  Peer& owner = join();
  Guard guard = owner.column("x").domain().lock().value();
  owner.process.before_read(entry("x").extent.address, [&] { revoke(owner); });
  std::array<std::byte, 3> into;
  EXPECT_TRUE(guard.read(0, into).is(Errc::revoked));
}

TEST_F(NeededColumnStep, DeniesTheCommitOfADraftToARevokedOwner) {
  Guard guard = peer.column("x").domain().lock().value();
  append(guard, kRow).value();
  Draft draft(guard, kRow);
  revoke(peer);
  EXPECT_TRUE(draft.commit().is(Errc::revoked));
}

TEST_F(NeededColumnStep, DeniesATransactionToARevokedOwnerThatHasNothingToRead) {
  for (const bool network : {false, true}) {
    sim::Process& process = world.start_process();
    if (network) process.state_latency(detail::Latency{});
    Peer owner{process, process.open().value()};
    Guard guard = owner.column("x").domain().lock().value();
    Transaction().write(guard, 0, kRow).commit().value();
    revoke(owner);
    EXPECT_TRUE(Transaction().write(guard, 0, kRow).commit().is(Errc::revoked)) << network;
  }
}

// Another thread may commit the draft, and nothing orders its writes after this one's.
TEST(NeededColumnStepThroughServers, LandsADraftOnEveryStripe) {
  sim::World world({.servers = sim::ServerOptions{}});
  world.format({.peers = 2, .domains = 4, .size = 2 << 20, .stripes = 2});
  const Table table = world.start_process().open().value();
  std::vector<Guard> guards =
      lock_all(std::array{table.domain("a").value(), table.domain("b").value()}).value();
  const Draft draft(guards, kRow);
  for (const char* name : {"a", "b"}) {
    const detail::DomainEntry entry = find_domain(world.memory(), world.layout(), name).value();
    EXPECT_TRUE(read_header(Ring{world.memory(), world.layout(), entry}, entry.origin)) << name;
  }
}

// A restore goes by the copy where the entry is of another age, and a later recovery erases what is flagged.
TEST(NeededColumnStepOfAGrowth, LeavesNoWrongCopyOfTheExtentAndNoFlagAfterACrashAtAnyStep) {
  at_every_step([](std::uint64_t step) {
    Scene scene;
    Peer &victim = scene.join(), &survivor = scene.join();
    const Column column = victim.column("x");
    victim.column("neighbour");
    column.append(kRow).value();
    const bool struck =
        scene.crash(victim, step, sim::Fate::lost, [&] { column.domain().grow(2 * kPage).value(); });
    survivor.column("afterwards");

    const detail::Layout& layout = scene.world.layout();
    const detail::DomainEntry entry = scene.entry("x");
    const auto line_at = [&](Address address) { return detail::read_line(scene.world.memory(), address); };
    const auto copy = decode_extent_copy(layout, entry.index, entry.generation,
                                         line_at(delivery_line(layout, entry.index)));
    EXPECT_TRUE(copy ? copy->extent == entry.extent : struck);
    const detail::EntryState state =
        decode_state(layout, entry.index, line_at(state_line(layout, entry.index)));
    EXPECT_FALSE(state.moved || state.erasing);
    return struck;
  });
}

// A reader may see a store that its neighbour has not flushed. Their host's crash must not take that back.
class NeededColumnStepBesideANeighbour : public NeededColumnStep {
 protected:
  // When `read` first fetches the line, only their cache has it.
  void expect_secured(Address line, const std::function<void()>& read) {
    const Line words = detail::read_line(memory, line);
    process.before_read(line, [&] {
      // The cache may write a store back at once, and then it hides nothing.
      do {
        detail::write_line(memory, line, {~words[0]});
        neighbour->store(line, std::as_bytes(std::span(words)));
      } while (detail::read_line(memory, line) != Line{~words[0]});
    });
    read();
    EXPECT_EQ(detail::read_line(memory, line), words);
    detail::write_line(memory, line, words);
  }

  static constexpr std::uint32_t kHost = 9;
  const Column column = peer.column("x");
  const detail::DomainEntry domain = entry("x");
  const detail::Seat seat = (peer.process.identity().seat + 1) % layout.seats();
  sim::Process& process = world.start_process(kHost);
  const std::shared_ptr<detail::Pool> pool = process.pool();
  detail::Member member{process.platform(), *pool, layout, pool->attach(seat, 1), seat, 1};
  const std::unique_ptr<Fabric> neighbour = world.start_process(kHost).pool()->attach(seat, 1);
  const Ring ring{member.fabric, layout, domain};
};

TEST_F(NeededColumnStepBesideANeighbour, SecuresATail) {
  expect_secured(layout.domain(domain.index).record(), [&] { ring.read_cargo(); });
}

TEST_F(NeededColumnStepBesideANeighbour, SecuresATailFromACopy) {
  expect_secured(layout.domain(domain.index).record(), [&] { detail::RingCopy(ring).ring().read_cargo(); });
}

TEST_F(NeededColumnStepBesideANeighbour, SecuresADelivery) {
  expect_secured(delivery_line(layout, domain.index), [&] { ring.read_deliveries(); });
}

TEST_F(NeededColumnStepBesideANeighbour, SecuresWhatDecidesAProposedTruncation) {
  Line proposal{};
  put_deliveries(layout, domain, {.proposed_head = 1}, proposal);
  for (const Address line : {detail::kRootLine, delivery_line(layout, domain.index)})
    expect_secured(line, [&] { delivered_head(member.fabric, layout, domain, proposal); });
}

TEST_F(NeededColumnStepBesideANeighbour, SecuresThePlaceOfTheRedoAreas) {
  expect_secured(offers_line(layout, 0), [&] { reserved_on(member.fabric, layout, 0); });
}

}  // namespace
}  // namespace fablock::test
