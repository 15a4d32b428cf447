// A transaction that commits, and then finds no room on the disk for one of its writes.
#include <gmock/gmock.h>

#include "catalogue/catalogue.hpp"
#include "fabric/locate.hpp"
#include "region/header.hpp"
#include "tests/edges/rig.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

constexpr std::uint64_t kFar = 64 << 10;

Result<std::string> read_both_ends(const Domain& domain) {
  return detail::attempt([&] {
    Guard guard = domain.lock(20s).value();
    std::string ends(6, '?');
    const std::span into = std::as_writable_bytes(std::span(ends));
    guard.read(0, into.first(3)).value();
    guard.read(kFar, into.last(3)).value();
    return ends;
  });
}

TEST(FullDisk, KeepsOwnersFromHalfATransactionAndLetsThemFinishItOnceThereIsRoom) {
  const TemporaryFolder folder("/dev/shm");
  const std::string region = folder.file("region");
  Table::format(region, {.peers = 2, .domains = 2, .size = 16 << 20, .dead_after = 10min}).value();
  Rig rig;
  std::atomic<detail::Address> no_room_at = ~detail::Address{0};
  rig.before_store_at = [&](detail::Address address) {
    if (address == no_room_at) detail::fail(Errc::no_space, "the disk is full");
  };
  const Table writer = rig.open(region).value(), next = rig.open(region).value();
  const Domain domain = writer.domain("x", 2 * kFar).value();
  const auto write_both_ends = [&](std::string_view text) {
    return domain.lock()->write_all(std::array{Write{0, bytes(text)}, Write{kFar, bytes(text)}});
  };
  write_both_ends("old").value();

  const auto pool = detail::open_pool(region, {});
  const auto fabric = pool->observe();
  no_room_at = find_domain(*fabric, read_layout(*fabric, pool->spec()), "x")->extent.address + kFar;
  EXPECT_TRUE(write_both_ends("new"));
  for (const Table* table : {&writer, &next})
    EXPECT_TRUE(read_both_ends(table->find("x").value()).is(Errc::no_space));

  no_room_at = ~detail::Address{0};
  EXPECT_EQ(read_both_ends(next.find("x").value()).value(), "newnew");
}

}  // namespace
}  // namespace fablock::test
