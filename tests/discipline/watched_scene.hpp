// A scene that fails its test if a peer breaks a rule of monitor.hpp.
#pragma once

#include "membership/member.hpp"
#include "table/assemble.hpp"
#include "tests/discipline/monitor.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {

// The paths that the library takes. The memory has caches in both cases.
enum class Paths : std::uint8_t { memory, network };

inline std::string name_of(const testing::TestParamInfo<Paths>& info) {
  return info.param == Paths::memory ? "OnMemory" : "OverANetwork";
}

class WatchedScene : public Scene {
 public:
  explicit WatchedScene(Paths paths = Paths::memory) : Scene(1, two_stripes()), paths_(paths) {}
  ~WatchedScene() {
    watched_.clear();
    EXPECT_THAT(monitor.breaches(), testing::IsEmpty());
  }

  // Each is alone on its host.
  Peer& join_watched() {
    sim::Process& process = start_process();
    Table table =
        detail::open_table(process.platform(), monitor.pool_of(process), detail::default_protocol(), {});
    return watched_.emplace_back(Peer{process, std::move(table)});
  }

  // For a test that drives the layers under a table by itself. It takes the last seat.
  detail::Member& join_by_hand() {
    sim::Process& process = start_process();
    pool_ = monitor.pool_of(process);
    const detail::Seat seat = world.layout().seats() - 1;
    return member_.emplace(process.platform(), *pool_, world.layout(), pool_->attach(seat, 1), seat, 1);
  }

  const Monitor monitor{world};

 private:
  sim::Process& start_process() {
    sim::Process& process = world.start_process();
    if (paths_ == Paths::network) process.state_latency(detail::Latency{5us, 30ns});
    return process;
  }

  static FormatOptions two_stripes() {
    FormatOptions options = table_of_four();
    options.stripes = 2;
    options.size = 32 << 20;
    return options;
  }

  const Paths paths_;
  std::deque<Peer> watched_;
  std::shared_ptr<detail::Pool> pool_;
  std::optional<detail::Member> member_;
};

}  // namespace fablock::test
