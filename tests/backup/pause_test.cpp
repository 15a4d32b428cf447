// How long writers wait for a backup, in the simulator's time.
#include <gtest/gtest-spi.h>

#include "capacity/backup.hpp"
#include "fablock/source.hpp"
#include "table/open_domain.hpp"
#include "tests/column/scene.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::Time;

constexpr Duration kLongestWait = 250ms;

class Writers {
 public:
  Writers(const sim::WorldOptions& options, std::uint32_t columns) : world(options) {
    world.format({.peers = 4, .domains = columns, .size = 256 << 20, .dead_after = 2s});
    copier_ = copier.open().value();
    const Table table = writer.open().value();
    Texts names;
    while (names.size() < columns) names.push_back(detail::text("c", names.size()));
    domains = table.domains(names, 8 * kPage).value();
  }
  ~Writers() { world.shut_down(); }

  // It keeps locking the domains that `pick` gives, and appends at the end of each hold.
  void add(Duration hold, const std::function<std::size_t()>& pick) {
    tasks_.push_back(writer.async([this, hold, pick] {
      for (;; writer.stop_if_dead()) {
        const Time asked = world.now();
        Result<Guard> guard = domains[pick()].lock();
        longest_wait = std::max(longest_wait, world.now() - asked);
        writer.sleep_for(hold);
        if (appends) std::ignore = append(guard.value(), bytes("row"));
      }
    }));
  }

  void back_up(std::uint64_t bytes_in_pause = detail::kBytesInPause) {
    world.run_for(50ms);
    detail::Peer& peer = detail::Access::peer(copier_.value());
    const BackedUp done = write_backup(path_, peer.pool(), world.layout(), [&](detail::Pool& target) {
      return back_up_table(peer, target, detail::kNever, bytes_in_pause);
    });
    EXPECT_EQ(done.held, long_held);
    world.run_for(50ms);
  }
  std::ptrdiff_t copies_of(std::string_view row, std::string_view column) const {
    return std::ranges::count(rows_unlocked(ColumnReader::open(path_, column).value()), row);
  }

  sim::World world;
  sim::Process& copier = world.start_process();
  sim::Process& writer = world.start_process();
  std::vector<Domain> domains;
  Duration longest_wait{};
  bool appends = true;
  Texts long_held;

 private:
  const TemporaryFolder folder_;
  const std::string path_ = folder_.file("backup");
  std::optional<Table> copier_;
  std::deque<sim::Task<void>> tasks_;
};

TEST(BackupsPause, DoesNotGrowWithTheBusyColumnsOfDistantMirrors) {
  constexpr std::uint32_t kColumns = 512;
  Writers scene({.servers = sim::ServerOptions{.round_trip = 1ms, .mirrors = 3}}, kColumns);
  for (int i = 0; i < 32; ++i) scene.add(10ms, [&] { return scene.world.random(kColumns); });
  scene.back_up();
  EXPECT_LT(scene.longest_wait / 1ms, kLongestWait / 1ms);
}

TEST(BackupsPause, DoesNotLastAsLongAsASlowHold) {
  for (const Duration hold : {600ms, 700ms, 900ms}) {
    Writers scene({}, 2);
    scene.add(10ms, [] { return 0; });
    scene.add(hold, [] { return 1; });
    scene.back_up();
    EXPECT_LT(scene.longest_wait / 1ms, kLongestWait / 1ms);
  }
}

// The first domain has plain bytes, and its holder has changed them since the backup began. Says whether the
// second, which is empty, can be locked while they are copied.
bool can_lock_beside_plain_bytes(bool holder_stays) {
  Writers scene({}, 2);
  Guard guard = scene.writer.async([&] { return scene.domains[0].lock().value(); }).get();
  guard.write(0, bytes("plain")).value();
  const detail::Address plain = detail::Access::holding(guard)->entry().extent.address;
  scene.appends = false;
  if (holder_stays) {
    scene.long_held = {"c0"};
  } else {
    guard.unlock().value();
    scene.add(1ms, [] { return 0; });
  }
  std::optional<bool> locked;
  scene.copier.at_mark("backup.moment", [&] {
    scene.copier.before_read(
        plain, [&] { locked = scene.writer.async([&] { return bool(scene.domains[1].lock(50ms)); }).get(); });
  });
  scene.back_up();
  return locked.value();
}

TEST(BackupsPause, BackupCopiesPlainBytesUnderOthersLocks) {
  EXPECT_TRUE(can_lock_beside_plain_bytes(/*holder_stays=*/false));
}

// A known issue.
TEST(BackupsPause, BackupCopiesALongHoldersBytesUnderOthersLocks) {
  const bool locked = can_lock_beside_plain_bytes(/*holder_stays=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(locked), "locked");
}

TEST(BackupsPause, EndsBeforeManyNewRowsAreCopied) {
  Writers scene({}, 1);
  scene.add(2ms, [] { return 0; });
  bool appended = false;
  scene.copier.at_mark("backup.put_off", [&] {
    appended =
        bool(scene.writer.async([&] { return Column(scene.domains[0]).append(bytes("late"), 50ms); }).get());
  });
  scene.back_up(/*bytes_in_pause=*/0);
  EXPECT_TRUE(appended);
  EXPECT_GT(scene.copies_of("row", "c0"), 20);
  EXPECT_EQ(scene.copies_of("late", "c0"), 0);
}

TEST(BackupsPause, IsRepeatedIfThoseRowsAreMovedFirst) {
  Writers scene({}, 2);
  scene.add(2ms, [] { return 0; });
  const auto move = [&] {
    Guard from = scene.domains[0].lock().value(), to = scene.domains[1].lock().value();
    append(to, bytes("moved")).value();
    truncate(from).value();
  };
  scene.copier.at_mark("backup.put_off", [&] { scene.writer.async(move).get(); });
  scene.back_up(/*bytes_in_pause=*/0);
  EXPECT_EQ(scene.copies_of("moved", "c1"), 1);
  EXPECT_GT(scene.copies_of("row", "c0"), 0);
}

TEST(BackupsPause, BackupMissesSourceRemovedAfterItsMoment) {
  Writers scene({}, 1);
  scene.add(2ms, [] { return 0; });
  const Column column(scene.domains[0]);
  scene.writer.async([&] { column.source("file")->append(bytes("loaded"), 1).value(); }).get();
  bool removed = false;
  scene.copier.at_mark("backup.put_off", [&] {
    removed = scene.writer.async([&] { return column.append(bytes("done")) && column.remove_source("file"); })
                  .get();
  });
  scene.back_up(/*bytes_in_pause=*/0);
  ASSERT_TRUE(removed);
  EXPECT_EQ(scene.copies_of("done", "c0"), 1);  // The copy has no source, so it must have the note.
}

}  // namespace
}  // namespace fablock::test
