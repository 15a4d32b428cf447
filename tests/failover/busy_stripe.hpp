// The main job in simulated time: senders that never stop, three mirrors 2 ms apart, and a steward beside
// each.
#pragma once

#include "fablock/submit.hpp"
#include "sim/net/servers.hpp"
#include "sim/world.hpp"

namespace fablock::test {

class BusyStripe {
 public:
  struct Load {
    std::uint32_t senders = 8;
    detail::Duration between_rows = std::chrono::milliseconds(1);  // Of each sender.
    std::uint32_t columns = 16;                                    // Each sender goes round them.
    std::uint64_t seed = 1;
    bool held_back = false;  // The senders join, and send nothing before send_first_rows().
    sim::ServerOptions servers{.round_trip = std::chrono::milliseconds(2), .mirrors = 3};
  };

  // Returns once the leader's steward serves.
  explicit BusyStripe(const Load& load);
  ~BusyStripe();

  sim::Server& server(std::uint32_t mirror) { return world.servers().server(0, mirror); }
  sim::Process& steward(std::uint32_t mirror) { return *hosts_.at(mirror).steward; }
  sim::Process& sender(std::uint32_t number) { return senders_.at(number).process; }

  void send_first_rows() { held_back_ = false; }
  // The mirror and its steward fall silent for good.
  void destroy(std::uint32_t mirror);
  // These do what `fablock serve` does at SIGTERM, at its start, and when its steward has ended.
  void stop(std::uint32_t mirror);
  void start(std::uint32_t mirror);
  void start_steward(std::uint32_t mirror);

  // Runs for that long. Gives the longest wait in milliseconds since the last call, of committed rows and
  // others.
  std::int64_t longest_wait_after(detail::Duration length);
  // The connections that they have opened so far.
  std::uint64_t calls_of_senders();
  // Ends the load, and says whether each column has each sender's rows once and in order.
  bool has_every_row();

  sim::World world;
  int peers_revoked = 0, stewards_revoked = 0;

 private:
  struct Host {
    sim::Process* steward = nullptr;
    std::uint64_t lead = 0;
    std::stop_source lead_changed{};
  };
  struct Sender {
    sim::Process& process;
    std::uint64_t sent = 0;
    std::map<std::uint64_t, detail::Time> waiting{};
  };

  void send(Sender& sender, detail::Duration between_rows);
  void stand_by(sim::Process& process, std::uint32_t mirror);

  std::array<Host, 3> hosts_;
  std::deque<Sender> senders_;
  std::uint32_t joined_ = 0;
  bool sending_ = true;
  bool held_back_;
  const std::uint32_t columns_;
  detail::Duration longest_{};
};

}  // namespace fablock::test
