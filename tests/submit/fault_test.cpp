// A peer is revoked at every step of its commit, and each row still lands once, in order.
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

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
