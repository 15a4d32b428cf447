// Backups of domains whose locks they do not have, beside a writer or a grower in the simulator.
#include "capacity/backup.hpp"
#include "fablock/raw.hpp"
#include "fabric/locate.hpp"
#include "platform/system.hpp"
#include "restore/notes.hpp"
#include "tests/column/scene.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

constexpr std::uint64_t kFar = 2 * kPage;

class NoNotes final : public detail::RestoreNotes {
 public:
  detail::Recalled recall(std::uint64_t /*table_id*/) override { return {{}, true}; }
  void keep(std::uint64_t /*table_id*/, const detail::Floors& /*floors*/) override {}
};

class Trial {
 public:
  // Makes a backup with no locks, restores it and opens it.
  Result<Table> back_up() {
    const detail::Layout& layout = scene.world.layout();
    const auto pool = onlooker.pool();
    return detail::attempt([&] {
      write_backup(path_, *pool, layout, [&](detail::Pool& target) {
        return back_up_unseated(onlooker.platform(), *pool, layout, target, detail::kNever);
      });
      NoNotes notes;
      detail::restore_file(path_, {}, [&](detail::Pool& copy) {
        EXPECT_THAT(restore_table(detail::system_platform(), copy, notes, {}).losses, testing::IsEmpty());
      });
      return Table::open(path_, {.lease = 1h}).value();
    });
  }

  Scene scene{1, {.peers = 2, .domains = 4, .size = 1 << 20}};
  Peer& writer = scene.join();
  sim::Process& onlooker = scene.world.start_process();

 private:
  const TemporaryFolder folder_;
  const std::string path_ = folder_.file("backup");
};

std::string letters(const Table& table, std::string_view name) {
  Guard guard = table.find(name)->lock().value();
  std::string both(2, '?');
  guard.read(0, std::as_writable_bytes(std::span(both).first(1))).value();
  guard.read(kFar, std::as_writable_bytes(std::span(both).last(1))).value();
  return both;
}

Transaction& write_letters(Transaction& transaction, Guard& guard, std::string_view both) {
  return transaction.write(guard, 0, bytes(both.substr(0, 1))).write(guard, kFar, bytes(both.substr(1)));
}

// The coin moves before each of the backup's reads of either account, so each comparison finds what was
// copied.
void expect_one_coin(const std::function<void(Guard&, std::string_view)>& move) {
  Trial trial;
  Guard guard = trial.writer.table.domain("accounts", 4 * kPage)->lock().value();
  const auto put = [&](std::string_view both) { move(guard, both); };
  put("10");
  const detail::Address near = trial.scene.entry("accounts").extent.address;
  int moves = 0;
  trial.scene.world.on_step([&](sim::Process& process, const sim::Step& step) {
    if (&process != &trial.onlooker || step.kind != sim::Step::read || moves >= 8) return;
    if (step.address != near && step.address != near + kFar) return;
    ++moves;
    put(step.address == near ? "10" : "01");
  });
  EXPECT_THAT(letters(trial.back_up().value(), "accounts"), AnyOf("10", "01"));
  EXPECT_EQ(moves, 8);
}

void move_in_a_transaction(Guard& guard, std::string_view both) {
  Transaction transaction;
  write_letters(transaction, guard, both).commit().value();
}

// It leaves one account before it reaches the other, so the two never both have it.
void move_by_writes(Guard& guard, std::string_view both) {
  guard.write(both == "10" ? kFar : 0, bytes("0")).value();
  guard.write(both == "10" ? 0 : kFar, bytes("1")).value();
}

TEST(UnlockedBackup, BackupTearsTransaction) { expect_one_coin(move_in_a_transaction); }

TEST(UnlockedBackup, SeesWritesThatChangeBytesAndChangeThemBack) { expect_one_coin(move_by_writes); }

TEST(UnlockedBackup, CrashedTransactionBlocksBackup) {
  at_every_step([](std::uint64_t step) {
    Trial trial;
    const Table& table = trial.writer.table;
    std::vector<Guard> guards =
        lock_all(table.domains(Texts{"one", "two", "rows"}, 4 * kPage).value()).value();
    const auto commit = [&](std::string_view both) {
      Transaction transaction;
      write_letters(write_letters(transaction, guards[0], both), guards[1], both);
      return transaction.truncate(guards[2], bounds(guards[2])->tail).append(guards[2], bytes(both)).commit();
    };
    commit("10").value();
    const bool struck =
        trial.scene.crash(trial.writer, step * (kSanitized ? 7 : 1), kFates.at(step % kFates.size()),
                          [&] { std::ignore = commit("01"); });
    const Table copy = trial.back_up().value();
    const std::string one = letters(copy, "one");
    EXPECT_THAT(one, AnyOf("10", "01"));
    EXPECT_EQ(letters(copy, "two"), one);
    EXPECT_THAT(rows_locked(Column(copy.find("rows").value())), ElementsAre(one));
    guards.clear();
    EXPECT_EQ(letters(trial.scene.join().table, "one"), one);
    return struck;
  });
}

// The grower stands still before the move while the rows are copied, and dies at each step after it.
TEST(UnlockedBackup, BackupDuringGrowthLosesRows) {
  at_every_step([](std::uint64_t step) {
    Trial trial;
    sim::Process& grower = trial.writer.process;
    const Column column = trial.writer.column("events");
    trial.writer.column("neighbour");
    column.append(bytes("kept")).value();
    bool moving = false;
    grower.at_mark("catalogue.grows", [&] { moving = true, grower.pause(); });
    auto growth = grower.async([&] { return column.domain().grow(4 * kPage); });
    trial.scene.world.run_until([&] { return moving; });
    trial.onlooker.before_read(trial.scene.world.layout().bucket(0), [&] {
      grower.at_step(
          step, [&] { grower.kill(sim::Fate::landed); }, "task");
      grower.resume();
      trial.onlooker.sleep_for(10ms);
    });
    EXPECT_THAT(rows_locked(Column(trial.back_up()->find("events").value())), ElementsAre("kept"));
    return !grower.alive();
  });
}

}  // namespace
}  // namespace fablock::test
