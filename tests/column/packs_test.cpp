// The packed copies of the entries, from which peers open many domains.
#include "catalogue/packs.hpp"

#include "catalogue/rebuild.hpp"
#include "sim/net/servers.hpp"
#include "table/open_domain.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

class Packs : public testing::Test {
 protected:
  static constexpr std::size_t kCount = 3000;
  static constexpr auto kRoundTrip = 1ms;

  Packs() {
    world.format({.peers = 4, .domains = 4096, .size = 1 << 30, .dead_after = 10s, .stripes = 3});
    for (std::size_t i = 0; i < kCount; ++i)
      names.push_back(detail::text(i % 7 == 0 ? "other/" : "column/", i));
    owner.emplace(world.start_process().open().value());
    owner->domains(std::span(names).first(kCount / 2), kPage).value();
    owner->domains(names, 0).value();
  }
  void TearDown() override { world.shut_down(); }

  // So many are not bound at their opening, which would notice a stale entry.
  Texts many_names() const {
    Texts all = names;
    all.resize(10'001, names.back());
    return all;
  }

  // A new peer opens them all, and must be given what the entries say. It gives what stripe 0 has sent.
  std::uint64_t open_and_compare() {
    const Table table = world.start_process().open().value();
    const auto sent = [&] { return world.servers().wires().bytes_from(world.servers().server(0).machine()); };
    const std::uint64_t before = sent();
    const std::vector<Domain> opened = table.domains(many_names()).value();
    const std::uint64_t bytes = sent() - before;
    std::map<std::string, detail::DomainEntry> truth;
    for (const detail::DomainEntry& entry : detail::list_domains(world.memory(), world.layout()))
      truth[entry.name] = entry;
    const auto fields = [](const detail::DomainEntry& entry) {
      return std::tuple(entry.name, entry.index, entry.generation, entry.extent.address, entry.extent.size,
                        entry.origin, entry.dataset, entry.framing.dense);
    };
    for (std::size_t i = 0; i < kCount && !HasFailure(); ++i)
      EXPECT_EQ(fields(detail::Access::open(opened[i])->entry()), fields(truth[names[i]]));
    return bytes;
  }

  bool opens_from_packs() { return open_and_compare() < kCount; }

  sim::World world{{.servers = {{.round_trip = kRoundTrip}}}};
  Texts names;
  std::optional<Table> owner;
};

TEST_F(Packs, SpareStripe0OnceTheCreatorHasMadeThem) { EXPECT_TRUE(opens_from_packs()); }

TEST_F(Packs, GiveNoDomainThatHasBeenRemoved) {
  Column(owner->find(names[1]).value()).append(bytes("row")).value();
  owner->remove_all(Texts{names[0], names[1], names[2000]}).value();
  owner->domain("in-its-place", kPage).value();
  EXPECT_FALSE(opens_from_packs());
  EXPECT_TRUE(opens_from_packs()) << "the first opener has made them anew";
}

TEST_F(Packs, GiveNoExtentThatHasBeenOutgrown) {
  owner->find(names[5])->grow(9 * kPage).value();
  EXPECT_FALSE(opens_from_packs());
  EXPECT_TRUE(opens_from_packs());
}

TEST_F(Packs, OutlastCreations) {
  for (const char* name : {"new", "newer"}) owner->domain(name, kPage).value();
  names[kCount - 2] = "new";
  EXPECT_TRUE(opens_from_packs());
}

// A restore changes entries without the catalogue's ways, and then rebuilds.
TEST_F(Packs, DoNotOutlastARebuilding) {
  const detail::Layout& layout = world.layout();
  detail::write_line(world.memory(), detail::state_line(layout, 7), detail::unused_state_line(layout, 7));
  detail::rebuild_catalogue(world.memory(), layout, detail::highest_index(world.memory(), layout));
  EXPECT_FALSE(opens_from_packs());
}

TEST_F(Packs, ThatAreDamagedArePassedOverAndMended) {
  const detail::Address address =
      world.layout().stripe_bytes() + world.layout().entry(1) + detail::kLineBytes;
  detail::Line line = detail::read_line(world.memory(), address);
  ASSERT_NE(line, detail::Line{});
  for (std::uint64_t& word : line) word ^= 0x0101'0101'0101'0101;
  detail::write_line(world.memory(), address, line);
  EXPECT_FALSE(opens_from_packs());
  EXPECT_TRUE(opens_from_packs());
}

TEST_F(Packs, OnASilentStripeAreDoneWithout) {
  const Table table = world.start_process().open().value();
  table.domain(names[2]).value();  // It is on stripe 0.
  world.servers().server(1).pause_for(8s);
  const detail::Time start = world.now();
  EXPECT_EQ(table.domains(many_names()).value()[1].name(), names[1]);
  EXPECT_LT(world.now() - start, 3s);
  Column(table.find(names[2]).value()).append(bytes("row"), 100ms).value();
}

}  // namespace
}  // namespace fablock::test
