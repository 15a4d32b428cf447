// One thread of a peer. The same loop runs on every fabric, through the library's public interface.
#pragma once

#include "run/client.hpp"

namespace fablock::bench {

class Feeder;

class Worker {
 public:
  Worker(Peer& peer, std::uint32_t index, Log& log);

  void run(Job job);

 private:
  void create_columns();
  void meet_other_parts();
  void serve_arrivals();
  void submit_arrivals(Feeder& feeder);
  Arrivals arrivals() const;
  std::optional<Request> next(Arrivals& coming);
  Duration give_up() const;
  void visit_columns();

  Peer& peer_;
  const std::uint32_t index_;
  Board& board_;
  PeerStatus& status_;
  Client client_;
  Duration meter_from_{};  // The time in the load from which on it has yet to start the meter.
};

}  // namespace fablock::bench
