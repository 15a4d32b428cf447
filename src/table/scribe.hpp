// Adds what a peer has counted to its seat's counts in the region.
#pragma once

#include "membership/assistant.hpp"
#include "membership/member.hpp"
#include "table/seat_counts.hpp"

namespace fablock::detail {

// For one life. It writes on a thread of its own, since a beat must not wait for a disk, and only if there is
// news. A killed peer loses what it counted in its last moments.
class Scribe {
 public:
  // `written` is the part of `tally` that is in the region. It outlasts the life.
  Scribe(Member& member, Tally& tally, Tally::Counts& written)
      : member_(member), tally_(tally), written_(written) {}
  // If the peer is leaving, it writes once more.
  ~Scribe();

  // After each beat that was answered. The assistant must be idle before this is destroyed.
  void look(Assistant& assistant);

 private:
  void start();
  void run();
  void write();
  void write_through(Fabric& fabric);

  Member& member_;
  Tally& tally_;
  Tally::Counts& written_;

  // The thread that beats uses these.
  Tally::Counts seen_ = written_;
  Time next_look_ = Time::min();

  Address place_ = 0;
  std::unique_ptr<Fabric> own_attachment_;
  Signal news_{member_.platform};
  std::atomic<bool> has_thread_{false};
  std::atomic<bool> stopping_{false};
  std::unique_ptr<Activity> thread_;
};

}  // namespace fablock::detail
