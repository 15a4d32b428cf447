// Backups of a region whose columns, dataset and plain bytes all keep changing and growing.
#include <thread>

#include "tests/dataset/ids.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using testing::IsEmpty;

constexpr std::uint64_t kSize = 16 << 10;

std::uint64_t number_in(Guard& guard) {
  std::uint64_t number = 0;
  guard.read(0, std::as_writable_bytes(std::span(&number, 1))).value();
  return number;
}

// Each step counts in two plain domains under one hold, then in two columns, and then in the dataset.
void write_until(const Table& table, const std::stop_token& stop, std::atomic<std::uint64_t>& steps) {
  const std::vector<Domain> counters = table.domains(Texts{"one", "two"}, kSize).value();
  const std::array columns{Column(table.domain("a", kSize).value()),
                           Column(table.domain("b", kSize).value())};
  const Dataset dataset = samples(table, kSize);
  for (std::uint64_t step = 1; !stop.stop_requested(); steps = step++) {
    for (std::vector<Guard> guards = lock_all(counters).value(); Guard & guard : guards)
      guard.write(0, std::as_bytes(std::span(&step, 1))).value();
    if (step % 50 == 0) truncate_all(columns).value();
    append_all(columns, bytes(std::to_string(step))).value();
    append_samples(dataset, step - 1, 1).value();
    if (step % 64 == 0) dataset.drop_before(step - 40).value();
    if (step % 37 != 0) continue;
    const Domain domain = std::array{counters[0], columns[1].domain(), dataset.domain()}.at(step % 3);
    domain.grow(std::min(domain.size() + 1000, 4 * kSize)).value();
  }
}

void expect_one_moment(const std::string& path, std::uint64_t least) {
  NotesInMemory notes;
  detail::restore_file(path, {}, [&](detail::Pool& pool) {
    EXPECT_THAT(restore_table(detail::system_platform(), pool, notes, {}).losses, IsEmpty());
  });
  EXPECT_THAT(inspect::check_region(path, {}, inspect::Scope::table_and_rows).faults, IsEmpty());
  const Table table = Table::open(path).value();
  std::vector<Guard> counters = lock_all(table.domains(Texts{"one", "two"}).value()).value();
  const std::uint64_t step = number_in(counters[0]);
  EXPECT_GE(step, least);
  EXPECT_EQ(number_in(counters[1]), step);
  const Texts rows = texts_of(Column(table.find("a").value()));
  EXPECT_EQ(texts_of(Column(table.find("b").value())), rows);
  const std::uint64_t last = rows.empty() ? step / 50 * 50 - 1 : std::stoull(rows.back());
  const Ids ids = ids_in(samples(table, 0));
  EXPECT_EQ(ids, ids_from(ids.front(), ids.back() + 1));
  const std::uint64_t count = ids.back() + 1;
  EXPECT_TRUE(step >= last && last >= count && count + 1 >= step) << step << " " << last << " " << count;
}

TEST(Backups, OfABusyRegionAreEachOfOneMoment) {
  FormatOptions shape = Rig::shape(2);
  shape.size = 4 << 20;
  const Rig rig(shape);
  std::atomic<std::uint64_t> steps = 0;
  const std::jthread writer([&](const std::stop_token& stop) { write_until(rig.open(), stop, steps); });
  const Table table = rig.open();
  for (std::uint64_t round = 1; round <= 20 && !HasFailure(); ++round) {
    while (steps < round * 20) std::this_thread::yield();
    const std::uint64_t least = steps;
    const std::string path = detail::text(rig.path(), ".backup", round);
    // On a crowded machine the writer can stand still for long enough to be passed over.
    if (table.back_up(path)->held.empty()) expect_one_moment(path, least);
  }
}

}  // namespace
}  // namespace fablock::test
