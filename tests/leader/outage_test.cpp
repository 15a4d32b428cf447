// A holder dies while another stripe is out, so that its revocation cannot complete. See lock/reach.hpp.
#include "fablock/raw.hpp"
#include "fablock/submit.hpp"
#include "sim/net/servers.hpp"
#include "submit/submitter.hpp"
#include "table/open_domain.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using detail::Duration;

// The domains are dealt in turn, so "out" is on stripe 1, "leader" on stripe 2 and "first" on stripe 0.
class Outage {
 public:
  static constexpr Duration kLength = 3s, kTimeToReclaim = 2500ms;

  Outage() {
    for (const char* name : {"out", "leader", "first", "out-too", "leader-too"})
      rival.domain(name, 1 << 20)->lock()->unlock().value();
  }
  ~Outage() { world.shut_down(); }

  Domain mine(std::string_view name) { return table.find(name).value(); }
  Result<Guard> rival_locks(std::string_view name, Duration timeout = kTimeToReclaim) {
    return rival.find(name)->lock(timeout);
  }
  void cut(const sim::Process& from, std::uint32_t stripe, Duration length) {
    world.servers().wires().cut(from.number(), world.servers().server(stripe).machine(), length);
  }
  // What the holder has sent arrives before the rival's revocation.
  void begin() {
    cut(holder, 1, kLength);
    cut(survivor, 1, kLength + 200ms);
  }
  // The tail and the first bytes of "out".
  std::pair<std::uint64_t, detail::Line> what_is_out() {
    const detail::DomainEntry& entry = detail::Access::open(out)->entry();
    return {detail::tail_of(read_record(world.memory(), world.layout(), entry.index).cargo),
            load_line(world.memory(), entry.extent.address)};
  }

  sim::World world{{.servers = {{.round_trip = 200us, .memory = true}}}};
  sim::Process& holder = formatted(world);
  sim::Process& survivor = world.start_process();
  Table table = holder.open().value();
  Table rival = survivor.open().value();
  Domain out = rival.domain("out", 1 << 20).value();
  std::deque<Guard> held;

 private:
  static sim::Process& formatted(sim::World& world) {
    world.format({.peers = 4, .domains = 8, .size = 256 << 20, .dead_after = 200ms, .stripes = 3});
    return world.start_process();
  }
};

TEST(StripeOutage, KeepsNoDeadHoldersDomainOnAnotherStripe) {
  for (const char* name : {"leader", "first"}) {
    Outage scene;
    scene.mine("out").lock()->unlock().value();
    Guard& guard = scene.held.emplace_back(scene.mine(name).lock().value());
    guard.write(0, bytes("its own")).value();
    const Identity life = scene.table.identity();
    scene.begin();
    scene.holder.kill();
    Guard next = scene.rival_locks(name).value();
    EXPECT_TRUE(next.dirty());
    EXPECT_TRUE(next.unlock());
    EXPECT_LT(scene.world.revoked_through(life.seat), life.life);
    EXPECT_TRUE(scene.world.run_until([&] { return scene.world.revoked_through(life.seat) == life.life; }));
  }
}

TEST(StripeOutage, TakesNothingFromALiveHolder) {
  Outage scene;
  Guard guard = scene.mine("leader").lock().value();
  scene.begin();
  EXPECT_TRUE(scene.rival_locks("leader").is(Errc::timeout));
  EXPECT_TRUE(guard.check());
}

// A revoker may stop halfway, so this one has told only one stripe of the two.
TEST(StripeOutage, TakesNothingFromAHolderThatOneStripeStillServes) {
  for (const std::uint32_t untold : {0, 2}) {
    Outage scene;
    scene.held.push_back(scene.mine("leader").lock().value());
    sim::Process& revoker = scene.world.start_process();
    const std::shared_ptr<detail::Pool> pool = revoker.pool();
    scene.begin();
    for (const std::uint32_t stripe : {1U, untold}) scene.cut(revoker, stripe, 10s);
    scene.cut(scene.holder, 2, 10s);  // Or it would hear of that, and finish its own revocation.
    const Identity life = scene.table.identity();
    revoker.spawn("revoker", [&revoker, pool, life] {
      for (;; revoker.sleep_for(100ms))
        pool->revoke(life.seat, {life.life, detail::kNoSeat, detail::Cause::silent});
    });
    scene.world.run_for(900ms);
    const bool granted = bool(scene.rival_locks("leader", 1s));
    EXPECT_TRUE(!granted || scene.world.servers().shut_out_through(2, life.seat) == life.life);
  }
}

TEST(StripeOutage, GivesTheDeadHoldersSeatToNobody) {
  Outage scene;
  const Identity life = scene.table.identity();
  const auto is_shut_out_of = [&](std::uint32_t stripe) {
    return scene.world.servers().shut_out_through(stripe, life.seat) == life.life;
  };
  // No life has ended here yet, so a pool that was opened during the outage would wait for its end.
  const std::shared_ptr<detail::Pool> pool = scene.survivor.pool();
  scene.held.push_back(scene.mine("leader").lock().value());
  scene.begin();
  scene.holder.kill();
  ASSERT_TRUE(scene.rival_locks("leader"));
  EXPECT_LT(pool->revoked_through(life.seat), life.life);
  ASSERT_TRUE(is_shut_out_of(0));
  ASSERT_FALSE(is_shut_out_of(1));
  const detail::Time deadline = scene.world.now() + 2 * Outage::kLength;
  for (; pool->revoked_through(life.seat) < life.life; scene.world.run_for(1ms))
    ASSERT_LT(scene.world.now(), deadline);
  EXPECT_TRUE(is_shut_out_of(1));
}

TEST(StripeOutage, PassesOverADeadWaiter) {
  Outage scene;
  Guard guard = scene.rival_locks("leader").value();
  const auto waiting =
      scene.holder.async([column = Column(scene.mine("leader"))] { return column.append(bytes("row")); });
  scene.world.run_for(50ms);
  scene.begin();
  scene.holder.kill();
  scene.world.run_for(2s);
  guard.unlock().value();
  EXPECT_FALSE(scene.rival_locks("leader", 100ms).value().dirty());
}

// The holder's rows go to a steward from now on.
Column through_a_steward(Outage& scene, std::string_view name) {
  detail::Submitter::of(detail::Access::peer(scene.table)).offices.use_for_every_row();
  Column column(scene.mine(name));
  column.append(bytes("first")).value();
  return column;
}

// Its first such row must widen the hold, and be declared on every stripe.
TEST(BoundRows, WaitForASlowStripeAndTakeNoLock) {
  Outage scene;
  const Column column = through_a_steward(scene, "out");
  const Guard guard = scene.mine("leader").lock().value();
  int visits = 0;
  scene.world.on_mark([&](sim::Process&, std::string_view branch, std::uint64_t) {
    visits += branch == "submit.asked_for_life" ? 1 : 0;
  });
  scene.world.servers().server(0).overwork_for(400ms);
  const Submission bound = column.submit(bytes("bound")).value();
  EXPECT_TRUE(bound.wait(2s).value());
  EXPECT_EQ(visits, 0);
  scene.world.shut_down();
}

// Each makes a change to "out" that "leader" must outlast.
struct Work {
  std::string name;
  std::function<void(Outage&)> run;
};

Guard& hold(Outage& scene, std::string_view name) {
  return scene.held.emplace_back(scene.mine(name).lock().value());
}

// "leader" and then "out". Neither call sees the other's guard.
void hold_both_narrow(Outage& scene) {
  const Domain leader = scene.mine("leader");
  auto other = scene.holder.async([out = scene.mine("out")] { return out.lock(); });
  scene.held.push_back(leader.lock().value());
  scene.held.push_back(other.get().value());
}

const auto kRow = bytes("row");

std::vector<Work> every_work() {
  return {
      {"Append",
       [](Outage& scene) {
         hold(scene, "leader");
         std::ignore = Column(scene.mine("out")).append(kRow);
       }},
      {"Submit",
       [](Outage& scene) {
         hold(scene, "leader");
         Column(scene.mine("out")).submit(kRow).value();
       }},
      {"SubmitToASteward",
       [](Outage& scene) {
         const Column column = through_a_steward(scene, "out");
         hold(scene, "leader");
         column.submit(kRow).value();
       }},
      {"TiedAppend",
       [](Outage& scene) {
         std::ignore = Column(scene.mine("out")).under(hold(scene, "leader")).append(kRow);
       }},
      {"AppendOfAnotherTable",
       [](Outage& scene) {
         const Column column(scene.holder.open()->find("out").value());
         hold(scene, "leader");
         std::ignore = column.append(kRow);
       }},
      {"WriteOfAnotherGuard",
       [](Outage& scene) {
         hold(scene, "leader");
         hold(scene, "out").write(0, kRow).value();
       }},
      {"TransactionUnderAGuard",
       [](Outage& scene) {
         hold_both_narrow(scene);
         std::ignore = Transaction().append(scene.held[1], kRow).under(scene.held[0]).commit();
       }},
      {"TransactionOfBoth",
       [](Outage& scene) {
         hold_both_narrow(scene);
         std::ignore = Transaction().append(scene.held[0], kRow).append(scene.held[1], kRow).commit();
       }},
      {"AppendBeforeAnotherLock",
       [](Outage& scene) {
         hold(scene, "leader");
         Column(scene.mine("out")).submit(kRow).value();
         scene.holder.sleep_for(1100ms);
         hold(scene, "leader-too");
       }},
      {"AppendToBoth", [](Outage& scene) {
         scene.mine("leader").lock()->unlock().value();
         std::ignore = append_all(std::array{Column(scene.mine("out")), Column(scene.mine("leader"))}, kRow);
       }}};
}

class StripeOutageDuring : public testing::TestWithParam<Work> {};

// The outage begins at one of the holder's writes, and the holder stops once it can do no more.
TEST_P(StripeOutageDuring, LetsNothingLandAfterTheReclaim) {
  at_every_step([&](std::uint64_t step) {
    std::optional<detail::Time> began;
    std::uint64_t writes = 0;
    Outage scene;
    sim::World& world = scene.world;
    world.on_step([&](const sim::Process& process, const sim::Step& made) {
      const bool counts = &process == &scene.holder && made.kind == sim::Step::store &&
                          world.scheduler().current().name != "fablock-beat" &&
                          made.address / world.layout().stripe_bytes() == 1;
      if (!counts || writes++ != step * (kSanitized ? 6 : 1)) return;
      began = world.now();
      scene.begin();
    });
    const auto work =
        scene.holder.async([&] { std::ignore = detail::attempt([&] { GetParam().run(scene); }); });
    if (!world.run_until([&] { return began.has_value(); }, 100ms)) return false;
    world.run_for(1200ms);
    scene.holder.pause();
    const Result<Guard> next = scene.rival_locks("leader", *began + Outage::kLength - 100ms - world.now());
    if (!next || !next->dirty()) return true;
    const auto before = scene.what_is_out();
    world.run_until(*began + Outage::kLength + 100ms);
    EXPECT_EQ(scene.what_is_out(), before);
    return true;
  });
}

INSTANTIATE_TEST_SUITE_P(, StripeOutageDuring, testing::ValuesIn(every_work()),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace fablock::test
