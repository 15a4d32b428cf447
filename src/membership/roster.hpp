// One life's view of who sits where, in its own memory. Any thread may use it.
//
// The view may lag. Whoever needs it to have every peer that can lock answers the roster bell first (I8).
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "membership/lives.hpp"
#include "platform/signal.hpp"

namespace fablock::detail {

// A seat's state. Each number only grows, and swept <= revoked <= life.
struct SeatState {
  Life life = 0;           // The newest life that has sat there.
  Life revoked = 0;        // Lives up to this one can write no more.
  Life swept = 0;          // Lives up to this one hold no domain.
  Seat revoker = kNoSeat;  // Of its last peer, if that is known. Only a hint.

  bool live() const { return life > revoked; }
  bool needs_sweep() const { return revoked > swept; }
  // The same, but for repair lives.
  bool peer_needs_sweep() const { return last_ended(revoked) > swept; }
  // Live, or dead and not yet swept: its slots matter.
  bool present() const { return life > swept; }
  bool operator==(const SeatState&) const = default;
};

// What a watcher makes of a peer's beats.
enum class Absence : std::uint8_t {
  none,
  unheeding,  // They are not as prompt as a death would make them.
  late,       // It has missed them for longer than a busy peer would explain.
};

class Roster {
 public:
  Roster(Platform& platform, Pool& pool, std::uint32_t open_seats = kMaxPeers);

  // How many seats it knows to be open. It knows of nobody in a later one. See region/quotas.hpp.
  std::uint32_t seats() const { return open_seats_; }
  void note_open_seats(std::uint32_t seats);

  SeatState state(Seat seat) const;
  // The lowest live seat from `first` on.
  std::optional<Seat> next_live(Seat first) const;
  std::vector<Seat> present_seats() const;
  std::uint32_t live_count() const;
  // Over all the seats. Each grows before state() shows why.
  std::uint64_t lives_revoked() const { return lives_revoked_; }
  std::uint64_t lives_swept() const { return lives_swept_; }

  // When it last heard of a life that needed a sweep.
  Time last_death_at() const { return last_death_at_; }

  // True only if the revocation is complete. The first may lag; the second asks the control plane,
  // and takes no answer for a no. It fails with Errc::corrupt if the seat's revocation is damaged.
  bool known_revoked(Seat seat, Life life) const;
  bool ask_revoked(Seat seat, Life life);
  // Learns of every completed revocation of the seats from `first` to `last`, with one question. False if it
  // passed over a damaged one.
  bool ask_about(Seat first, Seat last);
  bool known_swept(Seat seat, Life life) const { return state(seat).swept >= life; }

  // Merges in newer knowledge, without raising `changed`.
  void update(Seat seat, const SeatState& seen);

  // None unless this peer has watched the seat's life.
  Absence absence(Seat seat) const;
  void note_absence(SeatedLife who, Absence absence);

  // Raised after updates.
  Signal changed;

 private:
  struct Entry {
    std::atomic<Life> life, revoked, swept;
    std::atomic<Seat> revoker{kNoSeat};
    std::atomic<Life> watched;
    std::atomic<Absence> absence;
  };

  Platform& platform_;
  Pool& pool_;
  std::vector<Entry> seats_;
  std::atomic<std::uint32_t> open_seats_;
  std::atomic<std::uint32_t> live_count_{0};
  std::atomic<std::uint64_t> lives_revoked_{0}, lives_swept_{0};
  std::atomic<Time> last_death_at_{Time::min()};
  std::mutex updating_;
};

}  // namespace fablock::detail
