// The stewards beside three mirrors.
#include "server/mirror/status.hpp"
#include "tests/mirror/cluster.hpp"
#include "tests/support/stewards.hpp"
#include "wire/url.hpp"

namespace fablock::test {
namespace {

TEST(StewardsOfMirrors, FollowTheLeadAwayFromAMachineThatStandsStill) {
  Cluster cluster;
  cluster.start_all({"--memory"});
  cluster.settle();
  OfficeUser user(cluster.url());
  const detail::TermLine first = user.await_steward(detail::Rank::beside_leader);
  Child& leader = cluster.process(cluster.leader());

  leader.pause();
  kill(steward_of(leader.pid()), SIGSTOP);

  EXPECT_GT(user.await_steward(detail::Rank::beside_leader, first.id).holder.life, first.holder.life);
}

// Waits for one of the servers to have a child of that name.
pid_t child_named(const std::vector<pid_t>& servers, const std::string& name, pid_t other_than = 0) {
  pid_t found = 0;
  const auto first_line = [](const std::filesystem::path& file) {
    std::string line;
    std::getline(std::ifstream(file), line);
    return line;
  };
  const auto look = [&] {
    return std::ranges::any_of(std::filesystem::directory_iterator("/proc"), [&](const auto& entry) {
      found = std::atoi(entry.path().filename().c_str());
      return found > 0 && found != other_than &&
             std::ranges::count(servers, state_and_parent(entry).second) != 0 &&
             first_line(entry.path() / "comm") == name;
    });
  };
  if (!eventually(look)) detail::fail(Errc::timeout, "no server has a child named ", name);
  return found;
}

TEST(StewardsOfMirrors, ASpareTakesTheOfficeOfOneThatIsKilledAndIsItselfReplaced) {
  const Cluster cluster({"--mirrors", "3", "--stripes", "2"});
  const detail::server::mirror::LocalPorts ports(2);
  std::vector<std::unique_ptr<Child>> servers;
  std::vector<pid_t> all;
  for (const Number mirror : {0, 1, 2}) {
    servers.push_back(cluster.spawn({"serve", cluster.file(mirror), "--memory", "--threads", "1", "--mirror",
                                     std::to_string(mirror), "--cluster", ports.url()},
                                    cluster.file(mirror) + ".log"));
    all.push_back(servers.back()->pid());
  }
  child_named(all, "fablock-spare");  // Somebody leads.
  const auto leads = [&](Number mirror) {
    const std::string address = detail::word::parse_url(ports.url())[0][mirror];
    const auto status = detail::attempt(
        [&] { return detail::server::mirror::Status::ask(address, {}, std::chrono::seconds(5)); });
    return status && status->numbers.report.standing == detail::server::mirror::Standing::leader;
  };
  // Only the preferred mirror keeps the lead. But beside a busy disk it never asks, and needs an election.
  ASSERT_TRUE(eventually([&] {
    for (const Number other : {1, 2}) {
      if (!leads(other)) continue;
      servers[other]->pause();
      EXPECT_TRUE(eventually([&] { return leads(0) || leads(3 - other); }));
      servers[other]->resume();
    }
    return leads(0);
  }));
  OfficeUser user(ports.url());
  const std::uint64_t term = user.await_steward(detail::Rank::beside_leader).id;
  const pid_t server = all[0];
  const pid_t spare = child_named({server}, "fablock-spare");
  const pid_t first = child_named({server}, "fablock-steward");

  kill(first, SIGKILL);

  EXPECT_EQ(child_named({server}, "fablock-steward", first), spare);
  user.await_steward(detail::Rank::beside_leader, term);
  const pid_t next_spare = child_named({server}, "fablock-spare");
  servers.clear();
  EXPECT_TRUE(eventually([&] { return has_exited(spare) && has_exited(next_spare); }));
}

}  // namespace
}  // namespace fablock::test
