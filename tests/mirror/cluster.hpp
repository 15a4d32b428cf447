// One stripe's mirrors as `fablock serve` processes, and peers that keep them busy.
#pragma once

#include <gmock/gmock.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "fablock/column.hpp"
#include "server/mirror/servers.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {

using detail::server::mirror::Number;

struct Finished {
  int status = 0;
  std::string output;  // With standard error.
};

class Cluster {
 public:
  // Formats mirror 0's file, and starts nothing.
  explicit Cluster(const std::vector<std::string>& init_flags = {"--mirrors", "3"});
  ~Cluster();

  std::string url() const { return url_; }
  std::string address(Number mirror) const;
  std::string file(Number mirror) const { return folder_.file(detail::text(names_[mirror], mirror)); }
  // What that mirror has printed, in all its starts.
  std::string log(Number mirror) const;

  void start(Number mirror, const std::vector<std::string>& flags = {});
  void start_all(const std::vector<std::string>& flags = {});
  // Gives that mirror another address and file, and leaves its process running.
  std::unique_ptr<Child> move(Number mirror);
  Child& process(Number mirror) { return *processes_[mirror]; }
  void stop(Number mirror);

  std::unique_ptr<Child> spawn(std::vector<std::string> arguments, const std::string& output) const;
  Finished run(const std::vector<std::string>& arguments) const;
  nlohmann::json status() const;

  // These wait for it. Nothing is lagging or starting, or a leader serves.
  void settle() const;
  Number leader() const;

 private:
  TemporaryFolder folder_;
  detail::server::mirror::LocalPorts ports_{2};  // The second stripe's are spare.
  std::string url_;
  std::array<std::string, 3> names_{"pool", "pool", "pool"};
  std::array<std::unique_ptr<Child>, 3> processes_;
};

// Two peers that append numbered rows to one column, and one of which holds another domain all the while.
class Load {
 public:
  explicit Load(const std::string& url);
  ~Load() { stop(); }

  // Waits until each has committed some more.
  void await_progress() const;
  // No append failed, no life ended, nothing is dirty, and the column has each row once and in order.
  void expect_unharmed();

 private:
  struct Peer {
    Table table;
    Identity identity;
    std::atomic<std::uint32_t> rows = 0;
    std::string failure{};
    std::thread thread{};
  };

  void append(Peer& peer, std::uint32_t number);
  void stop();

  std::array<std::unique_ptr<Peer>, 2> peers_;
  std::optional<Guard> held_;
  std::atomic<bool> stopping_ = false;
};

}  // namespace fablock::test
