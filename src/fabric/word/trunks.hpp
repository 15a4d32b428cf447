// The trunks of one loop of tasks: one to each server's process, however many stripes and links it has. They
// stay open with no lanes, so a later link or a change of leader needs no handshake.
//
// A connection may be dead while its server is not. So a trunk that is silent gets no new lanes, and another
// is dialled beside it. Whichever is not preferred ends with its last lane.
//
// Every call is for a task of that loop, but for the destructor.
#pragma once

#include <list>

#include "fabric/word/machines.hpp"
#include "fabric/word/trunk.hpp"
#include "platform/backoff.hpp"

namespace fablock::detail::word {

class Trunks {
 public:
  struct Found {
    Trunk& trunk;
    bool by_another_address;
  };

  // A trunk counts as silent after `patience`.
  Trunks(Platform& platform, Network& network, const Secret& secret, Machines& machines, StartTask start_task,
         Duration patience = kSuspectAfter);
  ~Trunks();

  // `choice` is as for Network::connect(). Fails with Errc::unavailable if no socket can be had.
  Found find(const std::string& address, std::size_t choice);
  // For how long the oldest trunk to that address has awaited the answer to its hello, if any does.
  Duration unanswered_for(const std::string& address, Time now) const;
  // Sees in the background that each of the stripe's mirrors has a trunk, from now on.
  void keep_open(std::uint32_t stripe, std::vector<std::string> mirrors);
  // Does that at once, for a process that is sure to need them.
  void open_now() { dial_those_missing(0); }
  // Ends those that are no longer needed. Call it when one has lost a lane.
  void tidy();

 private:
  struct Entry {
    std::string address;
    std::size_t choice = 0;
    Time dialled;
    std::optional<Trunk> trunk;

    bool awaits_answer(const std::string& from) const {
      return address == from && !trunk->is_ready() && !trunk->has_ended();
    }
  };

  // The oldest that answers, or else the newest, or null.
  Entry* preferred(const std::string& address, Time now);
  Entry& dial(const std::string& address, std::size_t choice);
  void on_change(const Entry& entry);
  void look_soon();
  void keep_looking();
  // False if none was missing.
  bool dial_those_missing(std::size_t choice);

  Platform& platform_;
  Network& network_;
  const Secret secret_;
  Machines& machines_;
  const StartTask start_task_;
  const Duration patience_;
  std::list<Entry> entries_;

  std::map<std::uint32_t, std::vector<std::string>> kept_;
  Time next_look_ = kNever;
  Signal looker_woken_;
  std::atomic<bool> stopping_{false};
  std::unique_ptr<Activity> looker_;
};

}  // namespace fablock::detail::word
