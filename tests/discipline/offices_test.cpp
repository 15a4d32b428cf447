// Senders, stewards and those that take a column back from them keep the rules of monitor.hpp.
#include "submit/submitter.hpp"
#include "tests/discipline/watched_scene.hpp"

namespace fablock::test {
namespace {

class DisciplineOfOffices : public testing::TestWithParam<Paths> {
 protected:
  DisciplineOfOffices() {
    scene.monitor.admit_stewards();
    for (Peer* peer : {&first, &second})
      detail::Submitter::of(detail::Access::peer(peer->table)).offices.use_for_every_row();
    first.column("x", 16 * kPage);
    scene.world.on_mark(
        [this](sim::Process&, std::string_view branch, std::uint64_t) { marks.emplace(branch); });
  }

  void append_rows(const Peer& peer) {
    for (int row = 0; row < 20; ++row) {
      peer.column("x").submit(bytes("row")).value();
      EXPECT_TRUE(peer.column("x").append(bytes("row")));
      scene.monitor.note_return();
      scene.world.run_for(500us);
    }
  }
  void rest() {
    scene.world.run_for(5s);
    scene.monitor.note_rest();
  }

  std::set<std::string> marks;
  WatchedScene scene{GetParam()};
  Peer& first = scene.join_watched();
  Peer& second = scene.join_watched();
};

TEST_P(DisciplineOfOffices, IsKeptThroughALending) {
  append_rows(first);
  append_rows(second);
  second.table.find("x")->lock()->unlock().value();
  scene.monitor.note_return();
  append_rows(first);
  rest();
  EXPECT_THAT(marks, testing::IsSupersetOf({"office.took_column", "office.let_go"}));
}

TEST_P(DisciplineOfOffices, IsKeptAfterAStewardsDeath) {
  append_rows(first);
  first.process.kill(sim::Fate::lost);
  first.process.revoke();
  append_rows(second);
  rest();
  EXPECT_THAT(marks, testing::Contains("term.cut_short"));
}

INSTANTIATE_TEST_SUITE_P(DisciplineOfEachPath, DisciplineOfOffices,
                         testing::Values(Paths::memory, Paths::network), name_of);

}  // namespace
}  // namespace fablock::test
