// What a seat's lines hold. Reading them needs no seat.
#pragma once

#include "membership/lives.hpp"
#include "membership/lost_stripe.hpp"
#include "membership/queued_threads.hpp"
#include "membership/revocation_counts.hpp"
#include "membership/roster.hpp"
#include "platform/version.hpp"
#include "region/layout.hpp"

namespace fablock::detail {

// Starts the writes that make garbage into seats in which nobody has sat. A fence finishes them.
void post_new_seats(Fabric& fabric, const Layout& layout);

// The life that was last contended for. Every contender for one life writes the same line.
struct Door {
  Life unchecked = 0;              // All that a version 1 door has.
  std::optional<Life> life;        // Empty if it is damaged.
  RevocationCounts revocations{};  // Of the lives before it.

  bool open_for(Life next) const { return life && *life != next; }
};

void post_door(Fabric& fabric, const Layout& layout, Seat seat, Life life,
               const RevocationCounts& revocations = {});
Door decode_door(const Layout& layout, Seat seat, const Line& line);
std::vector<Door> read_doors(Fabric& fabric, const Layout& layout, std::span<const Seat> seats);

inline constexpr std::chrono::seconds kQuietInterval{1};

// Written by the seat's life alone.
struct Beat {
  Life life = 0;
  std::uint32_t count = 0;               // Wraps.
  std::chrono::milliseconds lease{};     // Nobody revokes the life for a shorter silence.
  std::chrono::milliseconds grace{};     // The same, for a stall that the life sees coming.
  std::chrono::microseconds interval{};  // Until its next beat.
  ThreadQueue queue{};                   // For people.
  bool migrator = false;                 // The life is no peer's: it brings the region into this format.
  LostStripe lost_stripe{};
  bool damaged = false;  // Then only the count means anything.

  // A quiet life held no lock at this beat. Its lease counts only for a caller that finds it in the way, and
  // it beats sooner than it has said whenever that may happen.
  bool is_quiet() const { return interval >= kQuietInterval; }
  bool operator==(const Beat&) const = default;
};

// The usual time between the beats of a life with that lease, and the unit of their count. A peer also hears
// of deaths as it beats, so promise 4 keeps it short even if the lease is long.
Duration beat_interval(Duration lease);
// A peer may make only one beat in so many, since a reclaim must fit after it.
inline constexpr int kSlowestBeatsOnMemory = 4, kSlowestBeatsOverANetwork = 6;
void post_beat(Fabric& fabric, const Layout& layout, Seat seat, const Beat& beat);
std::vector<Beat> read_beats(Fabric& fabric, const Layout& layout, std::span<const Seat> seats);
// Of the programs that last beat there.
std::vector<ProgramVersion> read_versions(Fabric& fabric, const Layout& layout, std::span<const Seat> seats);

// Who a life is. Written once, before its first beat.
struct Occupant {
  static constexpr std::size_t kMaxHostLength = 36;

  Life life = 0;
  ProcessId process{};
  std::string host;
  std::uint32_t lifeline = 0;  // Of the thread that beats.

  PeerName name_in(const Layout& layout) const { return {layout.salt(), process, lifeline}; }
  // Whether the kernel can tell this one of the other's exit.
  bool neighbour_of(const Occupant& other) const {
    return host == other.host && process.kernel == other.process.kernel && process != other.process;
  }
};

// What an Occupant holds of a host's name. A long one ends in a hash of all of it.
std::string host_label(const std::string& host);
Line encode_occupant(const Layout& layout, const Occupant& occupant);
std::optional<Occupant> decode_occupant(const Layout& layout, const Line& line);
void write_occupant(Fabric& fabric, const Layout& layout, Seat seat, const Occupant& occupant);
// An entry is empty if its line is unwritten or torn.
std::vector<std::optional<Occupant>> read_occupants(Fabric& fabric, const Layout& layout,
                                                    std::span<const Seat> seats);

// The seat's lives up to this one hold nothing and will never write a domain again. Anyone may write it: a
// late write of a lower life, like damage, only causes another sweep.
void post_swept(Fabric& fabric, const Layout& layout, Seat seat, Life life);
// An entry is empty if its line is damaged.
std::vector<std::optional<Life>> read_swept(Fabric& fabric, const Layout& layout,
                                            std::span<const Seat> seats);

enum class News {
  urgent,  // A death.
  routine  // A peer has joined or left, or a sweep has ended.
};

// Tells every peer to read the seats again. No value is written twice, so no ring can hide another.
void ring_roster_bell(Platform& platform, Fabric& fabric, News news = News::urgent);
bool is_routine(std::uint64_t bell);
// Zero is damage, and could hide a ring.
inline bool has_rung(std::uint64_t bell, std::uint64_t last_heard) { return bell == 0 || bell != last_heard; }
// Before a ring is answered. One that is still in this host's cache could land later, over one not yet heard
// (I8).
inline void secure_roster_bell(Fabric& fabric) { fabric.secure(Layout::roster_bell()); }

std::vector<Seat> first_seats(std::uint32_t count);
inline std::vector<Seat> every_seat(const Layout& layout) { return first_seats(layout.seats()); }
// Those in which a peer can have used that stripe by now.
std::vector<Seat> open_seats(Fabric& fabric, const Layout& layout, std::uint32_t stripe);
// The last life to beat in each seat, or kRetiredLife where damage leaves that unknown.
std::vector<Life> read_newest_lives(Fabric& fabric, const Layout& layout, std::span<const Seat> seats);
// Of the first `count` seats, and of any further ones that are open.
std::vector<SeatState> read_seats(Fabric& fabric, Pool& pool, const Layout& layout,
                                  std::uint32_t count = kMaxPeers);

}  // namespace fablock::detail
