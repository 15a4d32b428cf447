// A peer with links of its own to the word servers, which can be slowed and cut.
#pragma once

#include <deque>
#include <thread>

#include "fablock/table.hpp"
#include "tests/server/proxy.hpp"

namespace fablock::bench {

// Lockers of the domains numbered from `first` to `end`, with Zipf popularity.
struct Traffic {
  std::uint32_t first = 0, end = 0;
  double zipf = 0;
  unsigned workers = 4;
  double rate_per_worker = 0;
};

class RemotePeer {
 public:
  explicit RemotePeer(const std::string& url);
  RemotePeer(const RemotePeer&) = delete;
  ~RemotePeer() { heal(); }

  Identity identity() const { return table_.identity(); }
  // Leaves it clean, and keeps it.
  void hold(std::uint32_t number);
  void start_working(const Traffic& traffic);
  // Returns at once.
  void stop_working();

  void set_round_trip(detail::Duration round_trip);
  void cut_off();
  void cut_off_from(std::uint32_t stripe) { links_.at(stripe).cut(test::Proxy::kBoth); }
  void heal();

 private:
  std::string link_to(const std::string& url);
  void work(const Traffic& traffic, const std::stop_token& stop) const;

  std::deque<test::Proxy> links_;
  Table table_;
  std::vector<Guard> guards_;
  std::vector<std::jthread> workers_;
};

}  // namespace fablock::bench
