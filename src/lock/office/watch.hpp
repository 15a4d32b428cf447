// Who has an office, for whoever waits for it. Nobody else watches a steward that has a life of its own, so
// this also revokes one that has fallen silent, and a repair life that has stalled as a stand-in. A peer's
// own life is watched as any peer is.
#pragma once

#include "fabric/batch_stream.hpp"
#include "lock/office/term_flags.hpp"
#include "membership/silence.hpp"

namespace fablock::detail {

// Enough to take an office, let go of a column and leave again.
inline constexpr int kTripsToStandIn = 48;

struct OfficeState {
  TermLine term;
  // The term is open, and its holder has neither left it nor been revoked. If not, try to take the office.
  bool held = false;

  // Nothing of any term so far can land, and none is left to redo (T2).
  bool closed() const { return !term.open; }
  bool served() const { return held && term.rank != Rank::passer_by; }
};

// Not thread-safe. The fabric may be an observer's. Its calls obey the thread's deadline.
class OfficeWatch {
 public:
  // How often a waiter should look. Only time between looks counts as silence, and only so much of each gap.
  static constexpr std::chrono::milliseconds kInterval{10};

  // `seat` is the watcher's, for the record of a revocation.
  OfficeWatch(Platform& platform, Pool& pool, Fabric& fabric, const OfficeMap& map, Seat seat = kNoSeat);

  // Strict reads, which begin after the call. They take one round trip while a steward beats.
  OfficeState look();
  // The same, but it revokes nobody.
  OfficeState look_only();

  const OfficeMap& map() const { return map_; }

 private:
  void listen_to(SeatedLife steward);
  bool revoke_stalled_stand_ins(const TermLine& term);

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  const OfficeMap map_;
  const Seat seat_;
  OfficeFlags flags_;
  const std::shared_ptr<BatchStream> stream_;
  AccessBatch batch_;
  const ReadSlot heartbeat_;
  std::optional<Beat> last_beat_;
  std::optional<Silence> silence_;  // Of the life that has the steward's flag raised.
  std::map<SeatedLife, Silence> stand_ins_;
};

}  // namespace fablock::detail
