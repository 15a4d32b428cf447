// A pool's trunk to its host's relay, and what it remembers of that relay's failures. It carries the lanes to
// all servers, so one write takes a whole tick's parcels. Only speed rests on it.
//
// Every call is for a task of the ordinary loop, but for the destructor.
#pragma once

#include <list>
#include <map>

#include "fabric/word/lane.hpp"
#include "platform/backoff.hpp"

namespace fablock::detail::word {

class RelayTrunk {
 public:
  // The relay is the one that listens for the server at `name`.
  RelayTrunk(Platform& platform, Network& network, const Secret& secret, HostAndPort name,
             StartTask start_task)
      : platform_(platform),
        network_(network),
        secret_(secret),
        name_(std::move(name)),
        start_task_(std::move(start_task)) {}
  ~RelayTrunk();

  // Null if there is no relay, or it has lately failed this pool or that server.
  std::unique_ptr<Connection> connect(const std::string& address, Signal& ready, const ServerUsers* users);
  // Whether a relay answers now, and is worth trying for that server. It looks for one about each second.
  bool is_back(const std::string& address, Time now);

 private:
  // The lanes to one server.
  struct Way {
    Time untaken_since = kNever;  // When the first was opened since a server last took one.
    Time shunned_until = Time::min();
    Backoff pauses{std::chrono::seconds(1)};
  };

  // Null if there is none that has not ended.
  Trunk* newest();
  Trunk* dial(Time now);
  bool is_shunned(Way& way, Time now);
  void shun(Way& way, Time now);
  void tidy();

  Platform& platform_;
  Network& network_;
  const Secret secret_;
  const HostAndPort name_;
  const StartTask start_task_;
  std::map<std::string, Way> ways_;
  bool has_failed_ = false;       // Since a relay last answered.
  Time next_dial_ = Time::min();  // While that is so.
  std::list<Trunk> trunks_;
};

}  // namespace fablock::detail::word
