// One run of a search: a World, its judges, and clients for faults to strike.
#pragma once

#include "sim/search/client.hpp"
#include "sim/search/drop_book.hpp"
#include "sim/search/tally.hpp"

namespace fablock::sim {

// Which peers take the paths that the library has for a network.
enum class Remote : std::uint8_t { none, all, odd, even };

struct Setting {
  WorldOptions world;
  FormatOptions format;  // The number of domains and the size are worked out.
  std::uint32_t peers = 2;
  std::uint32_t peers_per_host = 1;
  Remote remote = Remote::none;
  std::uint32_t plain_domains = 1;
  std::uint32_t columns = 0;
  std::uint32_t passing_names = 0;  // Of domains that are made and removed.
  std::uint32_t registers = 0;
  bool dataset = false;
  std::uint32_t sources = 0;   // Names in use at one time, in each column or the dataset.
  bool retention = false;      // The columns have policies, and there is a dataset with one in place of that.
  bool offices = false;        // Every row that can goes to an office, with no wait for a demand.
  std::uint32_t stewards = 0;  // Processes that are no peers. With none, senders serve.
  bool outages = false;
  bool patient = false;  // No append has a deadline.
  bool readers = false;  // Leaders may have shared holds.
};

// Slow enough for the library to count as a network.
inline constexpr detail::Latency kRemote{std::chrono::microseconds(8), Duration(30)};

enum class Fault : std::uint8_t {
  kill_losing,  // Its unflushed stores.
  kill_landing,
  kill_tearing,
  kill,       // Leaving them to land as late as the revocation.
  kill_host,  // With every process of its host.
  revoke,
  stall,  // A pause too short to be revoked for.
  pause,  // One that is long enough.
  delay,  // Of the calling thread alone, while the heartbeat goes on.
  cut_link,
};
inline constexpr std::uint64_t kFaultKinds = 10;

class Stage {
 public:
  Stage(const Setting& setting, Tally& tally);
  ~Stage();

  static std::string plain_name(std::uint32_t number) { return "plain" + std::to_string(number); }
  static std::string column_name(std::uint32_t number) { return "column" + std::to_string(number); }

  void note_opened(const Domain& domain);

  // A peer's present process.
  Client& client(std::uint32_t peer) { return *peers_.at(peer); }
  Client& restart(std::uint32_t peer);
  void restart_dead_stewards();
  // Runs `body` on a new thread of the client.
  Thread& start(Client& client, std::function<void()> body);
  Thread& start(Client& client, const Script& script);
  // Fails unless all those threads end in good time. False if the run has failed.
  bool await_threads();

  // A delay must be injected on a thread of that process.
  void inject(Process& process, Fault fault);
  // It strikes no peer, so it must end no life. It does nothing while the last such fault lasts.
  void strike_a_server();
  // Soon after the next grant of a guard, every peer is cut off from one stripe for seconds, each until a
  // time of its own. That guard's process then stops, and the others want its locks.
  void plan_an_outage() { outage_is_due_ = true; }
  void note_guard(Process& holder);
  Time faults_until() const { return faults_until_; }

  // The calm after the faults: every orphan is reclaimed, every peer is served and the data is all there.
  // Gives the report of the first violation, if there was one.
  std::string finish();
  bool calm() const { return calm_; }

  const Setting setting;
  World world;
  Checker checker;
  Witness witness{world, checker};
  RowBook rows{checker};
  DropBook drops{world, checker, rows};
  NameBook names{checker};
  std::uint64_t fresh_names = 0;     // How many names create_fresh() has used.
  std::set<std::string> never_made;  // Those of them whose creation failed, and was not in doubt.
  ReignBook reigns{world, checker};
  RegisterBook registers{checker};
  DatasetBook samples{checker};
  SourceBook sources{checker};

 private:
  void put_a_stripe_out(Process& victim);
  Duration at_least_round_trips(Duration limit, int count) const;
  void hold_up(Process& process, Duration length);
  void check_revocation(Seat seat, const detail::Revocation& revocation);
  void note_sweeps();
  void calm_down();

  Tally& tally_;
  std::deque<Client> clients_;  // By process number.
  std::vector<Client*> peers_;
  std::vector<Process*> stewards_;
  std::map<std::string, DomainIndex> indexes_;
  std::map<std::pair<Seat, Life>, Time> first_written_;  // To the life's door.
  std::vector<Thread*> threads_;
  Time faults_until_{}, servers_whole_at_{};
  bool outage_is_due_ = false;
  bool calm_ = false;
};

}  // namespace fablock::sim
