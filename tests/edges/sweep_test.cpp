// A sweep across word servers, one of which says nothing.
#include "lock/record.hpp"
#include "membership/seats.hpp"
#include "region/header.hpp"
#include "tests/edges/rig.hpp"

namespace fablock::test {
namespace {

TEST(SilentServer, HoldsUpOnlyItsOwnStripesPartOfASweep) {
  TwoStripes net;
  Rig idle;
  idle.sweeps = false;
  const Table victim = idle.open(net.served.url(), {.rejoin = false}).value();
  const Guard on_second = victim.domain("a")->lock().value(), on_first = victim.domain("b")->lock().value();
  const Table survivor = Table::open(net.url).value();
  const Identity life = victim.identity();

  const auto pool = net.served.pool();
  const auto memory = pool->administer();
  const detail::Layout layout = read_layout(*memory, pool->spec());
  const auto dirty = [&](detail::DomainIndex index) { return read_record(*memory, layout, index).dirty; };
  const auto swept = [&] { return read_seats(*memory, *pool, layout)[life.seat].swept >= life.life; };
  net.second.cut(Proxy::kBoth);
  revoke(net.served.url(), life);
  ring_roster_bell(detail::system_platform(), *memory);

  EXPECT_TRUE(eventually([&] { return dirty(2); }));
  EXPECT_FALSE(dirty(1));
  EXPECT_FALSE(swept());
  net.second.heal();
  EXPECT_TRUE(eventually(swept));
  EXPECT_TRUE(dirty(1));
}

}  // namespace
}  // namespace fablock::test
