// The power goes at many moments, and the disk keeps any mixture of the pages that were not synced.
#include "fablock/raw.hpp"
#include "fablock/source.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/restore/unsynced_disk.hpp"
#include "tests/support/child.hpp"

namespace fablock::test {
namespace {

using testing::IsEmpty;

struct PowerLoss : testing::Test, Rig {
  Dataset events(const Table& table) const { return samples(table, 64 << 10); }

  // Ten rows are on the disk before the batches, which go round the log several times.
  void expect_synced_rows_to_outlast(int batches, const std::function<int(int)>& rows_in_batch) {
    append_singly(events(open()), 0, 10);
    UnsyncedDisk disk(*this, "events");
    {
      const Dataset dataset = events(disk.open());
      for (int batch = 0, id = 1000; batch < batches; id += rows_in_batch(batch++)) {
        append_samples(dataset, id, rows_in_batch(batch)).value();
        disk.note_pages();
      }
    }
    disk.lose_power(200, [&] {
      SCOPED_TRACE(testing::PrintToString(restore().losses));
      ASSERT_THAT(faults(), IsEmpty());
      Ids kept = ids_in(events(open()));
      kept.resize(10);
      ASSERT_EQ(kept, ids_from(0, 10));
    });
  }
};

TEST_F(PowerLoss, LogsNextLapOvertakesItsBlock) {
  expect_synced_rows_to_outlast(100, [](int) { return 1; });
}

TEST_F(PowerLoss, LaterBlockHidesLogsSyncedRows) {
  expect_synced_rows_to_outlast(80, [](int batch) { return batch % 8 == 0 ? 60 : 1; });
}

using AfterDraft = std::function<void(Guard&, const Column&)>;

struct PowerLossAfterADraft : testing::Test, Rig {
  void expect_draft_to_stay_away(const AfterDraft& append_next) {
    column("events").append(bytes("first")).value();
    UnsyncedDisk disk(*this, "events");
    {
      const Column events(disk.open().domain("events").value());
      Guard guard = events.domain().lock().value();
      EXPECT_FALSE(Draft(guard, bytes("draft")).error());
      disk.write_back();
      append_next(guard, events);
      disk.note_pages();
    }
    disk.lose_power(60, [&] {
      std::ignore = restore();
      const ColumnReader events = ColumnReader::open(path(), "events").value();
      ASSERT_THAT(texts_of(events, {.skip_damage = true}), testing::Not(testing::Contains("draft")));
    });
  }
};

TEST_F(PowerLossAfterADraft, DoesNotBringItBackInTheSameHold) {
  expect_draft_to_stay_away([](Guard& guard, const Column&) {
    append(guard, bytes("next")).value();
    guard.unlock().value();
  });
}

TEST_F(PowerLossAfterADraft, DoesNotBringItBackInTheNextHold) {
  expect_draft_to_stay_away([](Guard& guard, const Column& events) {
    guard.unlock().value();
    events.append(bytes("next")).value();
  });
}

TEST_F(PowerLossAfterADraft, DoesNotBringItBackUnderATransaction) {
  expect_draft_to_stay_away([](Guard& guard, const Column&) {
    Transaction transaction;
    transaction.append(guard, bytes("next"));
    transaction.commit().value();
    guard.unlock().value();
  });
}

struct PowerLossAfterADeath : testing::Test, Rig {
  PowerLossAfterADeath()
      : Rig({.peers = 3, .domains = 64, .size = 2 << 20, .dead_after = 10min, .profile = Profile::free}) {}

  bool record_ends_a_page(const std::string& name) const {
    const detail::DomainIndex index = entry(name).index;
    return layout.domain(index).record() / kPage != head_line(layout, index) / kPage;
  }
};

TEST_F(PowerLossAfterADeath, DeadWritersRowReturnsWhereRecordEndsAPage) {
  std::string name;
  for (int number = 0; name.empty() || !record_ends_a_page(name); ++number) {
    name = std::to_string(number);
    column(name).append(bytes("first")).value();
  }
  Child writer([&] {
    Guard guard = column(name).domain().lock().value();
    const Draft draft(guard, bytes("never"));
    return draft.error() ? 1 : raise(SIGKILL);
  });
  ASSERT_EQ(writer.wait(), 128 + SIGKILL);
  UnsyncedDisk disk(*this, name);
  open().domain(name)->lock()->unlock().value();  // This table finds that the writer has died.
  Column(disk.open().domain(name).value()).append(bytes("next!")).value();
  disk.note_pages();
  disk.lose_power(100, [&] {
    std::ignore = restore();
    const ColumnReader events = ColumnReader::open(path(), name).value();
    ASSERT_THAT(texts_of(events, {.skip_damage = true}), testing::Not(testing::Contains("never")));
  });
}

TEST_F(PowerLossAfterADeath, DeadWritersRowReturnsOnceItsCutHasLeftTheHeadLine) {
  const auto die_with_a_draft = [&](std::string_view row) {
    Child writer([&] {
      Guard guard = column("events").domain().lock().value();
      const Draft draft(guard, bytes(row));
      return draft.error() ? 1 : raise(SIGKILL);
    });
    ASSERT_EQ(writer.wait(), 128 + SIGKILL);
    open().domain("events")->lock()->unlock().value();  // This table finds that the writer has died.
  };
  column("events").append(bytes("first")).value();
  ASSERT_FALSE(record_ends_a_page("events"));
  die_with_a_draft("never");
  UnsyncedDisk disk(*this);
  for (int deaths = 0; deaths < 5; ++deaths) {
    Column(disk.open().domain("events").value()).append(bytes("next!")).value();
    die_with_a_draft("later");
  }
  disk.note_pages();
  disk.lose_power(100, [&] {
    std::ignore = restore();
    const ColumnReader events = ColumnReader::open(path(), "events").value();
    ASSERT_THAT(texts_of(events, {.skip_damage = true}), testing::Not(testing::Contains("never")));
  });
}

TEST_F(PowerLoss, LeavesNoSourceThatOpensAtAnOffsetWhichIsNotListed) {
  column("events", 2 * kPage).append(bytes("first")).value();
  UnsyncedDisk disk(*this, "events");
  {
    const Column events(disk.open().domain("events").value());
    Column::Source log = events.source("log").value();
    for (std::uint64_t offset = 1; offset <= 12; ++offset) {
      log.append(bytes(std::string(1000, 'r')), offset).value();
      disk.note_pages();
      if (offset % 5 == 0) truncate_all(std::array{events}).value();
    }
  }
  disk.lose_power(150, [&] {
    std::ignore = restore();
    const Column events = column("events");
    const std::vector<SourceInfo> listed = events.sources().value();
    ASSERT_EQ(events.source("log")->offset(), listed.empty() ? 0 : listed.front().offset);
    ASSERT_TRUE(listed.empty() || listed.front().name == "log");
  });
}

TEST_F(PowerLoss, PlainBytesBehindADraftsHeaderAreNotErased) {
  std::ignore = column("plain");
  UnsyncedDisk disk(*this, "plain");
  const Domain plain = disk.open().domain("plain").value();
  Guard guard = plain.lock().value();
  EXPECT_FALSE(Draft(guard, bytes("draft")).error());
  guard.write(32, bytes("kept")).value();
  guard.unlock().value();
  EXPECT_TRUE(Column(plain).append(bytes("row")).is(Errc::invalid_argument));
  std::string found(4, ' ');
  plain.lock()->read(32, std::as_writable_bytes(std::span(found))).value();
  EXPECT_EQ(found, "kept");
}

}  // namespace
}  // namespace fablock::test
