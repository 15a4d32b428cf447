#include "tests/ways/restored.hpp"

#include "tests/restore/rig.hpp"

namespace fablock::test {

void load_restored(sim::World& world, const std::string& backup) {
  NotesInMemory notes;
  const auto rewrite = [&](detail::Pool& pool) {
    EXPECT_THAT(restore_table(detail::system_platform(), pool, notes, {}).losses, testing::IsEmpty());
  };
  detail::restore_file(backup, {}, rewrite, [](detail::Pool&) {});
  for (const auto& fault : inspect::check_region(backup, {}, inspect::Scope::table_and_rows).faults)
    ADD_FAILURE() << fault.message;

  const inspect::Region region(backup);
  std::vector<std::byte> piece(64 << 10);
  for (detail::Address at = 0; at < region.layout.stripe_bytes(); at += piece.size()) {
    region.fabric->load(at, piece);
    world.memory().store(at, piece);
    world.memory().flush(at, piece.size());
    world.memory().complete();
  }
  for (detail::Seat seat = 0; seat < region.layout.seats(); ++seat) {
    if (const detail::Life ended = region.pool->revoked_through(seat); ended != 0) world.revoke(seat, ended);
  }
  world.run_for(10ms);
}

}  // namespace fablock::test
