// Real processes, files and sockets. Whatever happens to one mirror, the peers only wait.
#include <fstream>

#include "fabric/file/label.hpp"
#include "server/mirror/status.hpp"
#include "tests/mirror/cluster.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;
namespace fs = std::filesystem;

void copy_file(const std::string& from, const std::string& to) {
  ASSERT_EQ(
      Child([&] { return execlp("cp", "cp", "--sparse=always", from.c_str(), to.c_str(), nullptr); }).wait(),
      0);
}

void overwrite(const std::string& path, std::uint64_t offset, std::size_t size) {
  std::fstream(path, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset))
      << std::string(size, 'x');
}

class Mirrors : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start_all();
    cluster_.settle();
    load_.emplace(cluster_.url());
    load_->await_progress();
  }

  void bring_back(Number mirror) {
    load_->await_progress();
    cluster_.start(mirror);
    cluster_.settle();
  }

  // Then every row is on that mirror, or nowhere.
  void expect_it_has_everything(Number mirror) {
    const Number second = (mirror + 1) % 3, third = (mirror + 2) % 3;
    for (const Number other : {second, third}) {
      cluster_.process(other).kill();
      fs::remove(cluster_.file(other));
      bring_back(other);
    }
    load_->expect_unharmed();
  }

  // On a crowded machine a mirror may miss one look.
  bool says(std::vector<std::string> command, const std::string& words) const {
    command.push_back(cluster_.url());
    return eventually([&] {
      const Finished finished = cluster_.run(command);
      return finished.status == 0 && finished.output.find(words) != std::string::npos;
    });
  }

  Cluster cluster_;
  std::optional<Load> load_;
};

TEST_F(Mirrors, SurviveTheDeathOfOneLeaderAfterAnother) {
  for (int round = 0; round < 4; ++round) {
    const Number leader = cluster_.leader();
    cluster_.process(leader).kill();
    bring_back(leader);
  }
  load_->expect_unharmed();
}

TEST_F(Mirrors, SurviveAPauseOfEach) {
  for (Number mirror = 0; mirror < 3; ++mirror) {
    cluster_.process(mirror).pause();
    load_->await_progress();
    cluster_.process(mirror).resume();
    cluster_.settle();
  }
  load_->expect_unharmed();
}

TEST_F(Mirrors, SurviveARollingRestartAndThenAKillOfAll) {
  for (Number mirror = 0; mirror < 3; ++mirror) {
    cluster_.stop(mirror);
    bring_back(mirror);
  }
  for (Number mirror = 0; mirror < 3; ++mirror) cluster_.process(mirror).kill();
  cluster_.start_all();
  load_->expect_unharmed();
}

TEST_F(Mirrors, BringALeaderWithAnOldDiskUpToDate) {
  const Number mirror = cluster_.leader();
  cluster_.stop(mirror);
  copy_file(cluster_.file(mirror), cluster_.file(mirror) + ".old");
  bring_back(mirror);
  load_->await_progress();
  cluster_.process(mirror).kill();
  copy_file(cluster_.file(mirror) + ".old", cluster_.file(mirror));
  bring_back(mirror);
  expect_it_has_everything(mirror);
}

TEST_F(Mirrors, FillAnEmptyFile) {
  cluster_.process(0).kill();
  fs::resize_file(cluster_.file(0), 0);
  bring_back(0);
  expect_it_has_everything(0);
}

TEST_F(Mirrors, FillAFileOfZeros) {
  cluster_.stop(1);
  const std::uintmax_t size = fs::file_size(cluster_.file(1));
  for (const std::uintmax_t length : {std::uintmax_t{0}, size}) fs::resize_file(cluster_.file(1), length);
  bring_back(1);
  load_->expect_unharmed();
}

TEST_F(Mirrors, MendDamagedPages) {
  cluster_.stop(1);
  overwrite(cluster_.file(1), detail::kRegionOffset, 1 << 16);
  bring_back(1);
  ASSERT_TRUE(eventually([&] { return cluster_.log(1).find("its file is damaged") != std::string::npos; }));
  cluster_.settle();
  expect_it_has_everything(1);
}

TEST_F(Mirrors, ReplaceAFileThatHasLostItsLabelOrItsEnd) {
  cluster_.stop(1);
  overwrite(cluster_.file(1), 30, 8);
  bring_back(1);
  EXPECT_TRUE(fs::exists(cluster_.file(1) + ".damaged"));
  cluster_.stop(2);
  fs::resize_file(cluster_.file(2), 3 << 20);
  bring_back(2);
  load_->expect_unharmed();
}

TEST_F(Mirrors, ShutOutAPausedLeaderThatWasReplacedAtAnotherAddress) {
  const Number mirror = cluster_.leader();
  const std::string old_log = cluster_.file(mirror) + ".log";
  const std::string old_url = cluster_.url();
  const std::unique_ptr<Child> old = cluster_.move(mirror);
  old->pause();
  bring_back(mirror);
  old->resume();
  EXPECT_TRUE(eventually([&] {
    return detail::text(std::ifstream(old_log).rdbuf()).find("has replaced it") != std::string::npos;
  }));
  EXPECT_TRUE(eventually([&] {
    const std::string shown = cluster_.run({"status", old_url}).output;
    return shown.find(cluster_.address(mirror)) != std::string::npos &&
           shown.find("cannot be read") == std::string::npos;
  }));
  expect_it_has_everything(mirror);
}

TEST_F(Mirrors, RestartInTurnWhileTheThirdIsAway) {
  cluster_.process(2).kill();
  for (const Number mirror : {0, 1}) {
    ASSERT_TRUE(eventually([&] {
      const auto other = detail::attempt([&] {
        return detail::server::mirror::Status::ask(cluster_.address(1 - mirror), {}, std::chrono::seconds(1));
      });
      return other && other->numbers.report.vouches_for(mirror);
    }));
    cluster_.stop(mirror);
    cluster_.start(mirror);
    load_->await_progress();
  }
  load_->expect_unharmed();
}

TEST_F(Mirrors, WaitForAnAbsentOneAfterARestartAndSayForWhom) {
  cluster_.process(2).pause();  // So that mirror 1 makes no pledge.
  load_->await_progress();
  for (const Number mirror : {1, 2}) cluster_.process(mirror).kill();
  cluster_.start(1);
  ASSERT_TRUE(eventually([&] {
    const nlohmann::json status = cluster_.status();
    return status.contains("unavailable") && status["mirrors"][1]["role"] == "starting";
  }));
  EXPECT_TRUE(says({"status"}, "waits for mirror 2 (" + cluster_.address(2) + ")"));
  EXPECT_TRUE(says({"top", "-n", "1"}, "unreachable"));
  EXPECT_TRUE(says({"metrics", "--label=r"}, "fablock_stripe_up{region=\"r\",stripe=\"0\"} 0"));
  EXPECT_TRUE(says({"metrics", "--label=r"}, "fablock_mirror_up{mirror=\"2\",region=\"r\",stripe=\"0\"} 0"));
  cluster_.start(2);
  load_->expect_unharmed();
}

// Mirror 1 may be killed before its pledge is held, or after.
TEST_F(Mirrors, LoseNothingIfOneIsKilledJustAfterAnother) {
  cluster_.process(2).kill();
  load_->await_progress();
  cluster_.process(1).kill();
  cluster_.start(1);
  ASSERT_TRUE(eventually([&] {
    const std::string said = cluster_.run({"status", cluster_.url()}).output;
    return said.find("waits for mirror 2") != std::string::npos || !cluster_.status().contains("unavailable");
  }));
  cluster_.start(2);
  load_->expect_unharmed();
}

TEST_F(Mirrors, NeedARestoreOnceTwoHaveLostTheirFiles) {
  load_->expect_unharmed();
  load_.reset();
  for (Number mirror = 0; mirror < 3; ++mirror) cluster_.stop(mirror);
  for (const Number mirror : {0, 2}) fs::remove(cluster_.file(mirror));
  cluster_.start_all();
  ASSERT_TRUE(says({"status"}, "fablock restore"));
  const Result<Table> refused = Table::open(cluster_.url());
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().what(), HasSubstr("fablock restore"));

  EXPECT_THAT(cluster_.run({"restore", "--above", "1000000", cluster_.url()}).output,
              HasSubstr("acknowledged writes may be gone\nNothing has been changed"));
  EXPECT_THAT(cluster_.run({"restore", "--accept-loss", cluster_.url()}).output, HasSubstr("--above"));
  const Finished restored = cluster_.run({"restore", "--accept-loss", "--above", "1000000", cluster_.url()});
  ASSERT_EQ(restored.status, 0) << restored.output;
  cluster_.settle();
  const Table table = Table::open(cluster_.url()).value();
  EXPECT_TRUE(table.domain("held").value().lock().value().dirty());
  EXPECT_FALSE(Column(table.domain("rows").value()).read().value().rows.empty());
}

TEST(LoneServer, TakesOnTwoMirrorsUnderLoad) {
  Cluster cluster({"--mirrors", "1"});
  const std::unique_ptr<Child> lone =
      cluster.spawn({"serve", cluster.file(0), "--listen", cluster.address(0)}, cluster.file(0) + ".log");
  ASSERT_TRUE(eventually([&] { return cluster.log(0).find("tcp://") != std::string::npos; }));
  Load load("tcp://" + cluster.address(0));
  load.await_progress();
  lone->send(SIGTERM);
  ASSERT_EQ(lone->wait(), 0);
  cluster.start_all();
  cluster.settle();
  load.expect_unharmed();

  cluster.stop(0);
  const Finished alone = cluster.run({"serve", cluster.file(0), "--listen", cluster.address(0)});
  EXPECT_NE(alone.status, 0);
  EXPECT_THAT(alone.output, HasSubstr("--mirror"));
}

TEST(MirrorFlags, AreCheckedBeforeAnyFileIsTouched) {
  const Cluster cluster;
  const auto refusal = [&](const std::string& file, const std::string& url) {
    const Finished served = cluster.run({"serve", file, "--mirror", "1", "--cluster", url});
    return served.status != 0 ? served.output : "";
  };
  EXPECT_THAT(refusal(cluster.file(1), "tcp://127.0.0.1:1+127.0.0.1:2"), HasSubstr("three mirrors"));
  EXPECT_THAT(refusal(cluster.file(1), "tcp://127.0.0.1:1+127.0.0.1:2+127.0.0.1:1"), HasSubstr("twice"));
  EXPECT_THAT(refusal(cluster.file(0), cluster.url() + ",127.0.0.1:1+127.0.0.1:2+127.0.0.1:3"),
              HasSubstr("1 stripes"));
  EXPECT_FALSE(fs::exists(cluster.file(1)));
  std::ofstream(cluster.file(1)) << "somebody's notes";
  EXPECT_THAT(refusal(cluster.file(1), cluster.url()), HasSubstr("foreign"));
  EXPECT_THAT(cluster.run({"serve", cluster.file(0)}).output, HasSubstr("--mirror and --cluster"));
}

TEST(MirrorFlags, AMirrorOfAnotherRegionIsNamedAndNotMixedIn) {
  Cluster cluster;
  ASSERT_EQ(cluster
                .run({"init", cluster.file(2), "--mirrors", "3", "--stripes", "1", "--size", "64M",
                      "--domains", "64"})
                .status,
            0);
  cluster.start(0);
  cluster.start(2);
  EXPECT_TRUE(eventually([&] { return cluster.log(0).find("of another region") != std::string::npos; }));
}

}  // namespace
}  // namespace fablock::test
