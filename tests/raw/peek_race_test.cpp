// A reader with no lock and a writer, each stopped at every step while the other runs.
#include "tests/raw/plain.hpp"

namespace fablock::test {
namespace {

using testing::AnyOf;

// The first of the two is written before the second, by plain writes.
struct Race {
  // After four grants in a row the writer is the favourite, and its acquire writes only its slot.
  explicit Race(Scene& scene) : writer(scene.join()), reader((scene.join(), scene.join())) {
    for (std::uint64_t grants = 1 + scene.world.seed() % 2 * 5; grants != 0; --grants) write('o');
  }

  void write(char letter) const {
    Guard guard = written.lock().value();
    for (const std::uint64_t offset : {0, 1000}) guard.write(offset, bytes(std::string(70, letter))).value();
  }

  // In two steps. Empty if the writer is in the way.
  std::string peek(Seen* seen = nullptr) const {
    std::string first(70, '?'), second(70, '?');
    const Result<Seen> result = domain.peek(
        [&](Moment& moment) {
          moment.read(std::array{into(0, first)}).value();
          moment.read(std::array{into(1000, second)}).value();
        },
        0s);
    if (result.is(Errc::timeout) || result.is(Errc::deleted)) return "";
    if (seen != nullptr) *seen = *result;
    return result.value(), first + second;
  }

  Peer& writer;
  Peer& reader;
  Domain written = writer.table.domain("plain", kPage).value();
  DomainReader domain = seatless(reader.process, "plain");
};

const std::string kOld(140, 'o'), kNew(140, 'n');

TEST(PeekRace, AWriterStoppedAtAnyStepShowsNothingHalfDone) {
  in_every_scene([&](Scene& scene, std::uint64_t step) {
    const Race race(scene);
    const auto look = [&] {
      EXPECT_THAT(race.reader.process.async([&] { return race.peek(); }).get(), AnyOf(kOld, kNew, ""));
    };
    const bool struck = scene.interrupt(race.writer, step, look, [&] { race.write('n'); });
    EXPECT_EQ(race.peek(), kNew);
    return struck;
  });
}

TEST(PeekRace, AReaderStoppedAtAnyStepNoticesAWholeHold) {
  in_every_scene([&](Scene& scene, std::uint64_t step) {
    const Race race(scene);
    const auto write = [&] { race.writer.process.async([&] { race.write('n'); }).get(); };
    return scene.interrupt(race.reader, step, write,
                           [&] { EXPECT_THAT(race.peek(), AnyOf(kOld, kNew, "")); });
  });
}

TEST(PeekRace, WhatACrashLeftHalfDoneIsCalledDirty) {
  at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    const Race race(scene);
    const bool struck = scene.crash(race.writer, step, fate, [&] { race.write('n'); });
    Seen seen;
    std::string text;
    while ((text = race.peek(&seen)).empty()) scene.world.run_for(1ms);
    EXPECT_TRUE(text == kOld || text == kNew || seen.dirty) << text;
    return struck;
  });
}

// A writer that has stopped halfway through a hold, among survivors whose sweep never gets to its domain.
struct Unswept {
  explicit Unswept(Scene& scene) : world(scene.world), writer(scene.join()), reader(scene.join()) {
    stall_sweeper(reader.process);
    guard.write(0, bytes("old")).value();
  }
  Unswept(const Unswept&) = delete;
  ~Unswept() { world.shut_down(); }

  Result<Seen> peek(std::string& text) const { return domain.peek(std::array{into(0, text)}, 0s); }

  sim::World& world;
  Peer& writer;
  Peer& reader;
  Guard guard = writer.table.domain("plain", kPage)->lock().value();
  DomainReader domain = seatless(reader.process, "plain");
};

TEST(PeekRace, LoneSurvivorReclaimsLate) {
  Scene scene;
  const Unswept unswept(scene);
  std::string text(3, '?');
  EXPECT_TRUE(unswept.peek(text).is(Errc::timeout));
  unswept.writer.process.pause();
  scene.revoke(unswept.writer);
  const Seen seen = unswept.peek(text).value();
  EXPECT_EQ(text, "old");
  EXPECT_TRUE(seen.dirty);
  EXPECT_EQ(seen.epoch, unswept.guard.epoch());
}

// The writer's last write and its revocation come at each step of a reader, on memory and over a network.
TEST(PeekRace, BusyCoresReclaimLate) {
  in_every_scene([&](Scene& scene, std::uint64_t step) {
    Unswept unswept(scene);
    if (scene.world.seed() % 2 == 0) unswept.reader.process.state_latency(detail::Latency{8us, 30ns});
    const auto write_and_die = [&] {
      unswept.writer.process.async([&] { unswept.guard.write(0, bytes("new")).value(); }).get();
      unswept.writer.process.pause();
      scene.revoke(unswept.writer);
    };
    std::string text(3, '?');
    const bool struck = scene.interrupt(unswept.reader, step, write_and_die,
                                        [&] { EXPECT_TRUE(!unswept.peek(text) || text == "new") << text; });
    EXPECT_EQ(static_cast<bool>(unswept.peek(text)), struck);
    return struck;
  });
}

TEST(PeekRace, AGrowthCutShortAtAnyStepNeverShowsTheOldExtent) {
  at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    const Race race(scene);
    race.writer.table.domain("in-the-way", kPage).value();
    const bool struck =
        scene.crash(race.writer, step, fate, [&] { std::ignore = race.written.grow(3 * kPage); });
    EXPECT_THAT(race.peek(), AnyOf(kOld, ""));
    const DomainReader untouched = seatless(race.reader.process, "plain");
    const Domain domain = race.reader.table.find("plain").value();
    domain.grow(2 * kPage).value();
    for (const std::uint64_t offset : {0, 1000}) write_text(domain, offset, kNew);
    EXPECT_EQ(race.peek(), kNew);
    EXPECT_EQ(peek_text(untouched, kPage, 1), std::string(1, '\0'));
    return struck;
  });
}

TEST(PeekRace, ADeletionCutShortAtAnyStepNeverShowsErasedBytes) {
  at_every_crash([&](Scene& scene, std::uint64_t step, sim::Fate fate) {
    const Race race(scene);
    const bool struck =
        scene.crash(race.writer, step, fate, [&] { std::ignore = race.writer.table.remove("plain"); });
    EXPECT_THAT(race.peek(), AnyOf(kOld, ""));
    write_text(race.reader.table.domain("other", kPage).value(), 0, "another domain's");
    scene.world.run_for(5ms);
    EXPECT_THAT(race.peek(), AnyOf(kOld, ""));
    return struck;
  });
}

}  // namespace
}  // namespace fablock::test
