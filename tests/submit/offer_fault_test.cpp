// A holder or a sender fails at every step of an offer, and each row still lands once, in order.
#include "tests/submit/serving.hpp"

namespace fablock::test {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

// `fault(cast)` strikes before that step of the victim's. False if the victim took fewer.
template <class Trial>
void at_every_step_of_an_offer(Trial&& trial) {
  for (std::uint64_t seed = 0; seed < (kSanitized ? 1 : 2) * kFates.size(); ++seed) {
    SCOPED_TRACE(detail::text("seed ", seed));
    at_every_step([&](std::uint64_t step) {
      Scene scene(seed, table_with_offers());
      Serving cast(scene);
      cast.start();
      return trial(cast, step, kFates.at(seed % kFates.size()));
    });
  }
}

void expect_at_its_position(Serving& cast, const Submission& submission, std::string_view row) {
  const Receipt receipt = submission.wait(1s).value();
  ASSERT_TRUE(receipt) << receipt.error.value().what();
  const Rows rows = cast.other.read({.from = receipt.position}).value();
  EXPECT_EQ(as_text(rows[0]), row);
  EXPECT_EQ(rows.rows[0].epoch, receipt.epoch);
}

TEST(OfferFaults, AHolderIsKilled) {
  at_every_step_of_an_offer([](Serving& cast, std::uint64_t step, sim::Fate fate) {
    const Submission offered = cast.offer("a");
    const Submission queued = cast.sent.submit(bytes("b")).value();
    sim::Process& holder = cast.holder.process;
    const auto armed = std::make_shared<bool>(true);
    holder.at_step(
        step,
        [&holder, armed, fate] {
          if (!*armed) return;
          holder.kill(fate);
          holder.revoke();
        },
        "task");
    cast.resume();
    *armed = false;
    expect_at_its_position(cast, offered, "a");
    expect_at_its_position(cast, queued, "b");
    EXPECT_THAT(rows_locked(cast.other), ElementsAre("first", "a", "b"));
    return !holder.alive();
  });
}

TEST(OfferFaults, AHolderIsKilledAndTheColumnIsTruncatedBeforeTheSenderLooks) {
  at_every_step_of_an_offer([](Serving& cast, std::uint64_t step, sim::Fate fate) {
    const Submission offered = cast.offer("a");
    EXPECT_TRUE(offered.wait(100us).is(Errc::timeout));
    cast.sender.process.pause();
    sim::Process& holder = cast.holder.process;
    const auto armed = std::make_shared<bool>(true);
    holder.at_step(
        step,
        [&holder, armed, fate] {
          if (!*armed) return;
          holder.kill(fate);
          holder.revoke();
        },
        "task");
    cast.resume();
    *armed = false;
    Texts rows = rows_locked(cast.other);
    cast.other.append(bytes(pattern(300))).value();
    truncate_all(cast.other);
    cast.sender.process.resume();
    EXPECT_TRUE(offered.wait(1s).value());
    for (const std::string& row : rows_locked(cast.other)) rows.push_back(row);
    EXPECT_THAT(rows, ElementsAre("first", "a"));
    return !holder.alive();
  });
}

TEST(OfferFaults, ASenderIsRevokedAndCarriesOn) {
  for (const bool holder_runs : {false, true}) {
    at_every_step_of_an_offer([&](Serving& cast, std::uint64_t step, sim::Fate /*fate*/) {
      std::vector<Submission> submissions;
      const bool struck = cast.scene.interrupt(
          cast.sender, step, [&] { cast.scene.revoke(cast.sender); },
          [&] {
            submissions.push_back(cast.sent.submit(bytes("a")).value());
            submissions.push_back(cast.sent.submit(bytes("b")).value());
            if (holder_runs) cast.holder.process.resume();
            std::ignore = submissions.back().wait(30us);
          });
      cast.resume();
      expect_at_its_position(cast, submissions[0], "a");
      expect_at_its_position(cast, submissions[1], "b");
      EXPECT_THAT(rows_locked(cast.other), ElementsAre("first", "a", "b"));
      return struck;
    });
  }
}

TEST(OfferFaults, ASenderIsKilled) {
  at_every_step_of_an_offer([](Serving& cast, std::uint64_t step, sim::Fate fate) {
    const std::string row = pattern(300);
    const bool struck =
        cast.scene.crash(cast.sender, step, fate, [&] { std::ignore = cast.sent.submit(bytes(row)); });
    cast.resume();
    EXPECT_THAT(rows_locked(cast.other), AnyOf(ElementsAre("first"), ElementsAre("first", row)));
    EXPECT_FALSE(cast.other.domain().lock()->dirty());
    return struck;
  });
}

TEST(SubmitFaults, APeerIsRevokedAtEveryStepOfItsOwnCommit) {
  for (const std::size_t width : {1, 3}) {
    in_every_scene([&](Scene& scene, std::uint64_t step) {
      Peer& ann = scene.join();
      Peer& bob = scene.join();
      const std::vector<Column> columns = ann.columns({"x", "y", "z"});
      std::vector<Submission> submissions;
      const auto struck = std::make_shared<std::optional<bool>>();
      ann.process.at_step(step, [&, struck] {
        if (!*struck && struck->emplace(true)) scene.revoke(ann);
      });
      for (const std::string_view row : {"a", "b"}) {
        const std::vector<Bytes> rows(width, bytes(row));
        submissions.push_back(submit_all(std::span(columns).first(width), rows).value());
      }
      EXPECT_TRUE(flush(ann.table, 1s));
      if (!*struck) *struck = false;
      EXPECT_EQ(submissions[1].wait()->position, 1U);
      for (const std::string& name : Texts{"x", "y", "z"}) {
        const Texts expected = name == "x" || width == 3 ? Texts{"a", "b"} : Texts{};
        EXPECT_EQ(rows_locked(bob.column(name)), expected);
      }
      return **struck;
    });
  }
}

}  // namespace
}  // namespace fablock::test
