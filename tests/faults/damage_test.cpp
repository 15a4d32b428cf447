// A damaged lock line gives a named error on its own domain, or does no harm. It never gives two owners.
#include "fablock/column.hpp"
#include "fabric/access.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

using detail::Line;

struct Damage {
  std::string name;
  std::function<void(Line&)> spoil;
};

// A cell's tags are in the top bytes, and a sign's seat and epoch in the low bits of its first word.
std::vector<Damage> all_damage() {
  std::vector<Damage> all{{"zeros", [](Line& line) { line = {}; }}};
  sim::Chance chance(1);
  for (std::size_t word = 0; word < 8; word += kSanitized ? 5 : 1) {
    for (unsigned bit = 0; bit < 64; ++bit) {
      if (bit < 56 && bit % 16 != 0 && (word > 0 || bit > 18)) continue;
      all.push_back(
          {detail::text("bit ", bit, " of word ", word), [=](Line& line) { line[word] ^= 1ULL << bit; }});
    }
    for (int count = 0; count < 5; ++count) {
      const std::uint64_t garbage = count == 0 ? 0 : chance.next();
      all.push_back({detail::text("word ", word, " = ", garbage), [=](Line& line) { line[word] = garbage; }});
    }
    Line garbage;
    std::ranges::generate(garbage, [&] { return chance.next(); });
    all.push_back({"garbage", [=](Line& line) { line = garbage; }});
  }
  return all;
}

// Gives one word the tag of the write before.
Damage turn_back() {
  return {"", [](Line& line) { line[0] -= std::uint64_t{3} << 56; }};
}

sim::WorldOptions with_blank_slots() {
  sim::WorldOptions world = served(8us);
  world.for_servers = true;
  return world;
}

struct Scene {
  bool ann_sits_last = false;
  bool has_blank_slots = false;
  Cluster cluster{{.seats = 3,
                   .domains = 2,
                   .dead_after = 50ms,
                   .world = has_blank_slots ? with_blank_slots() : sim::WorldOptions{}}};
  const std::vector<Peer*> seated = cluster.join_many(3);
  const Peer &ann = *seated[ann_sits_last ? 2 : 0], &eve = *seated[1], &bob = *seated[ann_sits_last ? 0 : 2];
  const Domain elsewhere = eve.table.domain("elsewhere").value();
  Guard held{};                     // Ann's.
  std::optional<Asking> waiting{};  // Bob's.

  // The domain's lock lines: the record, the claim, the door, the bell and the slots.
  Address line(std::size_t number) const {
    return number < 4 ? cluster.lines().record() + number * detail::kLineBytes
                      : cluster.lines().slot(seated[number - 4]->seat());
  }

  // Nobody sweeps, so the death stays fresh enough to explain a tear.
  void crash_unswept(const Peer& victim, Fate fate = Fate::any) {
    for (const Peer* peer : {&ann, &bob, &eve}) cluster.stall_sweeper(*peer);
    cluster.crash(victim, fate);
  }

  // Ann gets the domain by a grant from that peer.
  void hand_to_ann(const Peer& releaser) {
    Guard first = releaser.lock();
    Asking asking = cluster.queue(ann);
    first.unlock().value();
    held = asking.get().value();
  }

  void spoil(Address address, const Damage& damage) {
    Line contents = detail::read_line(cluster.world.memory(), address);
    damage.spoil(contents);
    detail::write_line(cluster.world.memory(), address, contents);
  }
};

struct State {
  const char* name;
  void (*reach)(Scene&);
  bool ann_sits_last = false;
  bool has_blank_slots = false;
};

// The same state in a region for servers. Only its slots are damaged, since its other lines are as ever.
constexpr State among_blank_slots(State state) {
  state.has_blank_slots = true;
  return state;
}

constexpr std::array kStates{
    State{"Free", [](Scene& scene) { scene.ann.lock(); }},
    State{"Biased", [](Scene& scene) { scene.cluster.make_favourite(scene.ann); }},
    State{"HeldForTheFirstTime", [](Scene& scene) { scene.held = scene.ann.lock(); }},
    State{"HeldAgain",
          [](Scene& scene) {
            for (int turn = 0; turn < 2; ++turn) scene.ann.lock();
            scene.held = scene.ann.lock();
          }},
    State{"HeldByAGrant", [](Scene& scene) { scene.hand_to_ann(scene.eve); }},
    State{"HeldByItsFavourite",
          [](Scene& scene) {
            scene.cluster.make_favourite(scene.ann);
            scene.held = scene.ann.lock();
          }},
    State{"HeldByAChallenger",
          [](Scene& scene) {
            scene.cluster.make_favourite(scene.eve);
            scene.held = scene.ann.lock();
          }},
    State{"WaitedFor",
          [](Scene& scene) {
            scene.held = scene.ann.lock();
            scene.waiting.emplace(scene.cluster.queue(scene.bob));
          }},
};

void expect_grant_or_named_error(const Result<Guard>& result) {
  if (!result) {
    EXPECT_THAT(result, FailsWith(Errc::corrupt));
  }
}

// `trial(scene, strike)` chooses the moment.
template <class Trial>
void with_every_damage(const State& state, std::initializer_list<std::size_t> lines, Trial&& trial) {
  // A scene with servers is far dearer, so it gets zeros and a sample of the rest.
  const std::size_t stride = !state.has_blank_slots ? 1 : kSanitized ? 37 : 17;
  const std::vector<Damage> damages = all_damage();
  for (const std::size_t line : lines) {
    if (state.has_blank_slots && line < 4) continue;
    for (std::size_t number = 0; number < damages.size(); number += stride) {
      const Damage& damage = damages[number];
      SCOPED_TRACE(detail::text("line ", line, ", ", damage.name));
      if (testing::Test::HasFailure()) return;
      Scene scene{state.ann_sits_last, state.has_blank_slots};
      state.reach(scene);
      trial(scene, [&] { scene.spoil(scene.line(line), damage); });
      EXPECT_TRUE(scene.elsewhere.lock(1s));
    }
  }
}

template <class Trial>
void with_every_damage(State state, Trial&& trial) {
  for (const bool ann_sits_last : {false, true}) {
    state.ann_sits_last = ann_sits_last;
    with_every_damage(state, {0, 1, 2, 3, 4, 5, 6}, [&](Scene& scene, const Action& strike) {
      strike();
      trial(scene);
    });
  }
}

class DamageWhile : public testing::TestWithParam<State> {};

TEST_P(DamageWhile, IsNamedOrHarmless) {
  with_every_damage(GetParam(), [](Scene& scene) {
    if (scene.held.held()) {
      EXPECT_FALSE(scene.eve.domain.try_lock());
      EXPECT_FALSE(scene.eve.domain.lock(100us));
      EXPECT_TRUE(scene.held.unlock());
    }
    if (scene.waiting) expect_grant_or_named_error(scene.waiting->get());
    for (const Peer* peer : {&scene.eve, &scene.ann, &scene.bob}) {
      expect_grant_or_named_error(peer->domain.lock(1s));
    }
  });
}

// In each, Ann is inside, and Bob wrote the record last or may seem to have.
constexpr std::array kAfterBob{
    State{"AfterAGrant", [](Scene& scene) { scene.hand_to_ann(scene.bob); }},
    State{"AfterAGrantThatPassedEve",
          [](Scene& scene) {
            ASSERT_LT(scene.eve.seat(), scene.ann.seat());  // Or a repair would only grant to Ann again.
            scene.hand_to_ann(scene.bob);
          },
          true},
    State{"AfterARelease",
          [](Scene& scene) {
            scene.bob.lock();
            scene.held = scene.ann.lock();
          }},
    State{"AfterAChallenge",
          [](Scene& scene) {
            scene.cluster.make_favourite(scene.bob);
            scene.held = scene.ann.lock();
          }},
    State{"AsTheFavourite",
          [](Scene& scene) {
            scene.bob.lock();
            scene.cluster.make_favourite(scene.ann);
            scene.held = scene.ann.lock();
          }},
    State{"AfterARepair",
          [](Scene& scene) {
            const Guard lost = scene.bob.lock();
            scene.crash_unswept(scene.bob);
            scene.held = scene.ann.lock();
            scene.held.mark_clean();
          }},
    State{"AfterARepairersLastWrite",
          [](Scene& scene) {
            scene.spoil(scene.line(2), all_damage().front());  // With the door shut, Bob must repair.
            sim::Process& bob = scene.bob.process;
            bob.before_write(scene.line(0), [&scene, &bob] {
              bob.before_write(scene.cluster.lines().slot(scene.bob.seat()), [&bob] { bob.pause(); });
            });
            const auto repairing = bob.async([&scene] { return scene.bob.domain.try_lock(); });
            scene.cluster.await([&] { return bob.paused(); });
            scene.crash_unswept(scene.bob, Fate::lost);
            scene.held = scene.ann.lock();
          }},
    State{"AfterAMending",
          [](Scene& scene) {
            scene.bob.lock();
            scene.crash_unswept(scene.bob);
            scene.spoil(scene.line(0), turn_back());
            scene.held = scene.ann.lock();
            ASSERT_EQ(scene.cluster.marks("repair.torn_record"), 1);
          }},
};

class DamageThatADeathCouldExplain : public testing::TestWithParam<State> {};

TEST_P(DamageThatADeathCouldExplain, AdmitsNobodyBesideALiveHolder) {
  const std::size_t line = GetParam().has_blank_slots ? 4 : 0;  // Ann's slot, or the record.
  with_every_damage(GetParam(), {line}, [](Scene& scene, const Action& strike) {
    scene.crash_unswept(scene.bob);
    strike();
    EXPECT_FALSE(scene.eve.domain.lock(300us));
    EXPECT_FALSE(scene.eve.domain.try_lock());
    EXPECT_TRUE(scene.held.unlock());
    EXPECT_TRUE(scene.eve.domain.lock(1s));
  });
}

void expect_to_hear_of_anns_death(const Scene& scene, const Result<Guard>& next) {
  expect_grant_or_named_error(next);
  if (!next) return;
  EXPECT_TRUE(next->dirty());
  EXPECT_GT(next->epoch(), scene.held.epoch());
}

TEST_P(DamageThatADeathCouldExplain, HidesNoDeathAndRepeatsNoEpoch) {
  with_every_damage(GetParam(), {0, 4, 5, 6}, [](Scene& scene, const Action& strike) {
    scene.crash_unswept(scene.bob);
    scene.cluster.crash(scene.ann);
    scene.cluster.world.run_for(10ms);  // Until Eve has heard, she would grant to Ann once more.
    strike();
    expect_to_hear_of_anns_death(scene, scene.eve.domain.lock(1s));
  });
}

TEST_P(DamageThatADeathCouldExplain, IsNotLostOnTheSweepOrOnTheSeatsNextLife) {
  for (const bool successor : {false, true}) {
    with_every_damage(GetParam(), {4, 5, 6}, [&](Scene& scene, const Action& strike) {
      strike();
      if (successor) scene.crash_unswept(scene.bob);
      scene.cluster.crash(scene.ann);
      for (int seat = 0; successor && seat < 2; ++seat) {
        std::ignore = detail::attempt([&] { scene.cluster.join(); });
      }
      scene.cluster.world.run_for(30ms);
      expect_to_hear_of_anns_death(scene, scene.eve.domain.lock(1s));
    });
  }
}

// The checker judges. Ann has read the free record whole, and Eve then finds the owned one before it.
TEST(Damage, AtAnyStepOfAClaimLetsOnlyOneOfTwoIn) {
  at_every_step([](std::uint64_t step) {
    Scene scene;
    Guard bobs = scene.bob.lock();
    append(bobs, {}).value();  // The commit makes the record owned.
    bobs.unlock().value();
    scene.crash_unswept(scene.bob);
    Result<Guard> anns = Guard(), eves = Guard();
    const auto strike = [&] {
      scene.spoil(scene.line(0), turn_back());
      eves = scene.eve.domain.lock(300us);
    };
    const bool struck =
        scene.cluster.interrupt(scene.ann.process, step, strike, [&] { anns = scene.ann.domain.lock(2ms); });
    EXPECT_NE(bool(anns), struck && eves);
    return struck;
  });
}

TEST(Damage, ThatItsHolderOverwritesAtAnyStepOfARepairLosesNoneOfItsRows) {
  at_every_step([](std::uint64_t step) {
    Scene scene;
    scene.hand_to_ann(scene.bob);
    scene.crash_unswept(scene.bob);
    scene.spoil(scene.line(0), turn_back());
    const auto leave = [&] { Draft(scene.held, Bytes{}).commit_and_unlock().value(); };
    if (!scene.cluster.interrupt(scene.eve.process, step, leave,
                                 [&] { std::ignore = scene.eve.domain.try_lock(); }))
      return false;
    Guard next = scene.eve.lock();
    EXPECT_EQ(read_rows(next)->rows.size(), 1U);
    return true;
  });
}

TEST(Damage, JustAfterARealTearKeepsOutAnHeirThatHadSaidItWasOutside) {
  Scene scene{.ann_sits_last = true};
  Guard bobs = scene.bob.lock();
  Asking anns = scene.cluster.queue(scene.ann, 5ms);
  scene.ann.process.pause();
  bobs.unlock().value();
  const Line granted = detail::read_line(scene.cluster.world.memory(), scene.line(0));
  scene.spoil(scene.line(0), turn_back());  // As if Bob were still writing.
  scene.ann.process.resume();
  scene.cluster.world.run_for(200us);

  // She reads the grant, and stalls.
  scene.ann.process.before_write(scene.cluster.lines().slot(scene.ann.seat()),
                                 [&] { scene.ann.process.pause(); });
  detail::write_line(scene.cluster.world.memory(), scene.line(0), granted);
  scene.cluster.await([&] { return scene.ann.process.paused(); });
  scene.crash_unswept(scene.bob);
  scene.spoil(scene.line(0), turn_back());
  const Guard eves = scene.eve.lock();
  scene.ann.process.resume();
  EXPECT_THAT(anns.get(), FailsWith(Errc::timeout));
}

// The slot of a life that has gone may still say "claiming", and a record turned back would agree with it.
TEST(Damage, IsNotBlamedOnALastOwnerThatDiedLongAgo) {
  const auto outlive_bob = [](Scene& scene) {
    scene.bob.lock();
    scene.held = scene.ann.lock();
    scene.cluster.crash(scene.bob);
    scene.cluster.await_mark("sweep.finished");
  };
  with_every_damage({"", outlive_bob}, [](Scene& scene) {
    // Bob's seat is scanned again once it has a new life, which inherits his slot when it opens the domain.
    const Table successor = scene.cluster.world.start_process().open().value();
    EXPECT_FALSE(scene.eve.domain.try_lock());
    const Result<Domain> domain = successor.find(kDomainName);
    EXPECT_FALSE(domain && domain->try_lock());
  });
}

TEST(Damage, ToASlotDoesNotHideAHoldersDeathOnceItIsOverwritten) {
  Scene scene;
  scene.held = scene.ann.lock();
  scene.spoil(scene.cluster.lines().slot(scene.bob.seat()), all_damage().front());
  scene.cluster.stall_sweeper(scene.bob);
  scene.cluster.crash(scene.ann);
  scene.cluster.world.run_for(200ms);
  EXPECT_THAT(scene.eve.domain.lock(1s), FailsWith(Errc::corrupt));
  EXPECT_TRUE(scene.bob.lock().dirty());
}

INSTANTIATE_TEST_SUITE_P(, DamageWhile, testing::ValuesIn(kStates), kByName);
INSTANTIATE_TEST_SUITE_P(, DamageThatADeathCouldExplain, testing::ValuesIn(kAfterBob), kByName);
// Over a network no peer is a favourite.
INSTANTIATE_TEST_SUITE_P(AmongBlankSlots, DamageWhile,
                         testing::Values(among_blank_slots(kStates[0]), among_blank_slots(kStates[2]),
                                         among_blank_slots(kStates[4]), among_blank_slots(kStates[7])),
                         kByName);
INSTANTIATE_TEST_SUITE_P(AmongBlankSlots, DamageThatADeathCouldExplain,
                         testing::Values(among_blank_slots(kAfterBob[0]), among_blank_slots(kAfterBob[2])),
                         kByName);

}  // namespace
}  // namespace fablock::test
