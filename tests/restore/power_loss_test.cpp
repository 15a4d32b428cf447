// The power goes at many moments, and the disk keeps any mixture of the pages that were not synced.
#include "fablock/raw.hpp"
#include "tests/dataset/ids.hpp"
#include "tests/restore/unsynced_disk.hpp"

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

}  // namespace
}  // namespace fablock::test
