// Takes in every connection of one process, at each of its addresses, and hands it to the stripe that its
// first message is for. It keeps the trunks, whose lanes go the same way. So stripes can come and go while
// the process keeps its address.
//
// A connection or an old relay's lane that has yet to say what it is for is a stranger. Strangers soon make
// way for newer ones, so a flood cannot keep a real client out, and never costs one its place.
#pragma once

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <list>
#include <map>

#include "server/io/bundle.hpp"
#include "server/io/socket_threads.hpp"
#include "server/io/steward_door.hpp"
#include "server/io/thread_count.hpp"
#include "server/io/trunk.hpp"

namespace fablock::detail::server {

// Takes HOST:PORT, and blocks. IPv4 comes first.
tcp::endpoint resolve(const std::string& address);

class Reception {
 public:
  static constexpr std::size_t kMaxStrangers = 512;
  static constexpr std::chrono::seconds kStrangerTimeout{5};

  // The counts are as for SocketThreads. It must outlive every Sockets and their loops.
  Reception(const word::Secret& secret, Channel::Screen screen, unsigned client_threads,
            unsigned mirror_threads = 1);
  ~Reception();

  // Before open(). It binds the address at once, and gives it with the port that it got. `stripe` is the one
  // that has the address to itself, if any has.
  tcp::endpoint bind(const tcp::endpoint& address, std::optional<std::uint32_t> stripe = std::nullopt);
  // Before open() too. It takes the server's end of its steward's door.
  void open_door(int door);
  // Before any stripe starts: its mirrors are to call the others on bundles, which no earlier release takes.
  void bundle_links() { uses_bundles_ = true; }
  // Callers wait in the kernel's queue until then.
  void open();

  // Any thread may call the rest.
  const word::Secret& secret() const { return secret_; }
  const Channel::Screen& screen() const { return screen_; }
  SocketThreads& threads() { return threads_; }
  Bundles* bundles() { return uses_bundles_ ? &bundles_ : nullptr; }
  Switchboard& switchboard() { return switchboard_; }
  // Moves the clients' connections to so many threads. It does that by itself as the load changes.
  void spread_over(unsigned threads);

 private:
  struct Door {
    tcp::acceptor acceptor;
    Trunk::Entrance entrance;
  };
  struct Caller {
    std::shared_ptr<Channel> channel;
    const Door* door;
    std::vector<Bytes> messages{};
    std::shared_ptr<Trunk> trunk{};
    std::shared_ptr<Bundle> bundle{};
  };
  struct WaitingLane {
    std::shared_ptr<OldLane> lane;
    const Door* door;
  };

  static Time now() { return std::chrono::steady_clock::now(); }
  void post(Step step) { asio::post(threads_.reception(), std::move(step)); }
  void post_after(Duration pause, Step step);
  asio::io_context& next_context() { return threads_.scattered(last_id_ + 1, threads_in_use_); }

  void accept(Door& door);
  void take_in_those_waiting(Door& door);
  void accept_once_there_is_room(Door& door);
  void take_in(const Door& door, tcp::socket socket, std::shared_ptr<OldLane> lane = {});
  bool has_room_for_a_stranger() const;
  void line_up(const WaitingLane& waiting);
  void take_in_lanes();
  void hear(ConnectionId id);
  void begin_trunk(ConnectionId id, Caller& caller);
  void begin_bundle(ConnectionId id, Caller& caller);
  PortHandle port_for(const Caller& caller) const;
  void close(ConnectionId id);

  void patrol();
  void keep_sampling(Time last, Duration worked);
  void keep_following_keys(std::uint64_t changes);
  void close_if(const std::function<bool(const Caller&)>& is_unwanted);
  void drop_strangers(Time arrived_before);

  const word::Secret secret_;
  const Channel::Screen screen_;
  SocketThreads threads_;
  Switchboard switchboard_;
  Bundles bundles_{threads_, secret_, screen_};
  bool uses_bundles_ = false;
  std::list<Door> doors_;
  std::optional<StewardDoor> steward_door_;

  // Only for the reception's thread.
  std::map<ConnectionId, Caller> callers_;  // Strangers, trunks and bundles.
  std::map<ConnectionId, Time> strangers_;
  std::deque<WaitingLane> waiting_lanes_;
  ConnectionId last_id_ = 0;
  unsigned threads_in_use_ = 1;

  // Only for the first of the clients' threads.
  ThreadCount thread_count_{threads_.count_for_clients()};
  asio::steady_timer sample_timer_{threads_.for_clients(0)};
};

}  // namespace fablock::detail::server
