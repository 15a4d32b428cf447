// A truncation of several columns is committed before their head lines move, and a stall can come between.
#include "tests/steward/eager_sender.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

// Two full columns, and a call that empties them while their server stalls.
class StalledTruncation {
 public:
  explicit StalledTruncation(detail::Duration stall_after) {
    for (const char* name : {"a", "b"}) {
      entries_.push_back(scene.column(name, kPage));
      columns.push_back(scene.owner.column(name));
      columns.back().append(bytes(row)).value();
    }
    // Or the caller's own search would erase the rows before any other way could.
    detail::Access::peer(scene.owner.table).chores.close();
    scene.world.at(scene.world.now() + stall_after,
                   [this] { scene.world.servers().server(0).pause_for(5s); });
    succeeded = bool(fablock::truncate_all(columns, {}, 1s));
    scene.world.run_for(6s);
  }

  bool is_committed() const { return scene.rows("a").empty(); }
  bool has_secret() {
    return std::ranges::any_of(entries_, [&](const detail::DomainEntry& entry) {
      std::string all(entry.extent.size, '\0');
      scene.world.memory().load(entry.extent.address, std::as_writable_bytes(std::span(all)));
      return all.find("secret") != std::string::npos;
    });
  }

  const std::string row = pattern(3000) + "secret";
  StewardScene scene{{.servers = {{.round_trip = 2ms}}},
                     {.peers = 4, .domains = 4, .size = 256 << 20, .dead_after = 20s}};
  std::vector<Column> columns;
  bool succeeded = false;

 private:
  std::vector<detail::DomainEntry> entries_;
};

// Runs `check` after each stall that leaves the call in doubt, though it has committed.
void after_each_stall(const std::function<void(StalledTruncation&)>& check) {
  int checked = 0;
  for (detail::Duration stall_after{};; stall_after += 2ms) {
    SCOPED_TRACE(detail::text("a stall after ", stall_after / 1ms, " ms"));
    StalledTruncation stalled(stall_after);
    if (stalled.succeeded) break;
    if (!stalled.is_committed()) continue;
    check(stalled);
    ++checked;
  }
  EXPECT_GT(checked, 2);
}

TEST(StalledTruncations, EmptyColumnRefusedAsFull) {
  after_each_stall([](StalledTruncation& stalled) {
    stalled.scene.start_steward();
    const Peer sender = join_as_sender(stalled.scene.world.start_process());
    for (const Column& column : sender.columns({"a", "b"})) {
      EXPECT_TRUE(column.append(bytes(stalled.row)));
      EXPECT_TRUE(column.append(bytes(stalled.row)).is(Errc::column_full));
    }
  });
}

TEST(StalledTruncations, AreErasedByTheirRepeat) {
  after_each_stall([](StalledTruncation& stalled) {
    fablock::truncate_all(stalled.columns).value();
    EXPECT_FALSE(stalled.has_secret());
  });
}

TEST(StalledTruncations, AreErasedByARepeatUnderGuards) {
  after_each_stall([](StalledTruncation& stalled) {
    for (const Column& column : stalled.columns) {
      Guard guard = column.domain().lock().value();
      const Position head = bounds(guard)->head;
      Draft(guard, bytes("kept")).commit().value();
      truncate(guard, head).value();
      guard.unlock().value();
      EXPECT_EQ(rows_unlocked(column), Texts{"kept"});
    }
    EXPECT_FALSE(stalled.has_secret());
  });
}

TEST(StalledTruncations, AreErasedByASurvivorOnceTheCallerIsDead) {
  after_each_stall([](StalledTruncation& stalled) {
    const Table survivor = stalled.scene.world.start_process().open().value();
    stalled.scene.owner.process.kill();
    stalled.scene.owner.process.revoke();
    EXPECT_TRUE(stalled.scene.world.run_until([&] { return !stalled.has_secret(); }, 10s));
  });
}

}  // namespace
}  // namespace fablock::test
