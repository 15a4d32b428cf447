// A relay's trunks to the servers, and when their packets leave. It is all for the tasks of one loop.
#pragma once

#include <asio/steady_timer.hpp>

#include "fabric/word/trunks.hpp"
#include "server/io/packet_schedule.hpp"

namespace fablock::detail::word::relay {

class Guest;

// One trunk, for as long as it has lanes.
class Uplink : public std::enable_shared_from_this<Uplink> {
 public:
  Uplink(Platform& platform, Trunk& trunk);

  const Trunk& trunk() const { return trunk_; }
  LaneNumber add(const Guest& guest, Trunk::Rider& rider);
  void remove(const Guest& guest, LaneNumber lane);
  // It leaves with what the other guests are about to send.
  void send(const Guest& guest, LaneNumber lane, Piece::Kind kind, View head, View tail = {});

 private:
  struct Speaker {
    server::PacketSchedule::Speaker schedule;
    std::size_t lanes = 0;
  };

  Time due() const;
  void look_when_due();
  void look();

  Platform& platform_;
  Trunk& trunk_;
  server::PacketSchedule schedule_;
  std::unordered_map<const Guest*, Speaker> speakers_;
  std::size_t queued_bytes_ = 0;
  bool look_is_posted_ = false;
  asio::steady_timer timer_;
  Time timer_set_for_ = kNever;
};

class Uplinks {
 public:
  struct Found {
    std::shared_ptr<Uplink> uplink;
    bool by_another_address;
  };

  // It keeps a trunk open to each mirror of those stripes.
  Uplinks(Platform& platform, const Secret& secret, const std::vector<std::vector<std::string>>& stripes);

  // Fails with Errc::unavailable if that server cannot be called.
  Found find(const std::string& address);
  void tidy() { trunks_.tidy(); }

 private:
  Platform& platform_;
  Machines machines_;
  Trunks trunks_;
  std::map<const Trunk*, std::weak_ptr<Uplink>> uplinks_;
};

}  // namespace fablock::detail::word::relay
