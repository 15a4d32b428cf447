// The first page of a pool's medium, which says what the rest is.
//
//   0               the label, and in the next three lines the boot stamp
//   kControlOffset  the control plane, laid out by the back end
//   kPunchesOffset  counts of the holes that have been punched
//   kVisitsOffset   the counts that the mark follows, and in the next page the self-test's lines
//   kRegionOffset   the region's address 0
#pragma once

#include "fablock/error.hpp"
#include "fabric/fabric.hpp"
#include "fabric/file/medium.hpp"

namespace fablock::detail {

inline constexpr std::uint64_t kClaimProofsOffset = 256;     // The second words of claimed_byte.hpp.
inline constexpr std::uint64_t kAbsentStripesOffset = 1024;  // The words of server/io/siblings.hpp.
inline constexpr std::uint64_t kStripeHoldersOffset = 2048;  // The words of claimed_byte.hpp.
inline constexpr std::uint64_t kWriteTalliesOffset = 3072;   // The words of server/io/write_tally.hpp.
inline constexpr std::uint64_t kControlOffset = 4096;
inline constexpr std::uint64_t kRegionOffset = std::uint64_t{2} << 20;
inline constexpr std::uint64_t kVisitsOffset = kRegionOffset - 8192;
inline constexpr std::uint64_t kWriteBacksOffset = kVisitsOffset + 16;  // The counts of write_backs.hpp.
inline constexpr std::uint64_t kWritersOffset = kVisitsOffset + 32;     // The words of writers_lock.hpp.
inline constexpr std::uint64_t kPunchesOffset = kVisitsOffset - 16384;
// A word server keeps this much of its own state after the region, for each stripe.
inline constexpr std::uint64_t kServerAreaBytes = (std::uint64_t{64} << 20) + (128 << 10);

// Version 2 added the checks of the control plane's words, and the mark. Version 3 added the rank.
// Version 4 added the writers' lock and the offices' seats. Later ones rose with the region's format.
inline constexpr std::uint32_t kLabelVersion = 6;
inline constexpr std::uint32_t kWritersLockVersion = 4;
inline constexpr std::uint32_t kOfficeSeatsVersion = 4;

struct Label {
  PoolSpec spec;
  std::uint64_t id = 0;  // Random, never 0, and new at each format.
  bool ready = false;    // Formatting has finished.
  std::uint32_t version = kLabelVersion;
  bool mirrored = false;  // Each stripe is to be served by three mirrors, and never by one server alone.

  std::uint64_t medium_bytes() const { return kRegionOffset + spec.size(); }

  // A shim pool stores each word XORed with this, so that the holes of its table read as garbage.
  std::uint64_t garbage(Address word) const {
    return spec.is_table(word) ? line_garbage(word / kLineBytes * kLineBytes)[word % kLineBytes / 8] : 0;
  }
  // The same for a whole table line.
  Line line_garbage(Address line) const {
    Line words;
    std::uint64_t state = (id ^ line) | 1;
    for (std::uint64_t& word : words) word = (state *= 0x9E3779B97F4A7C15) ^ (id + line);
    return words;
  }
};

// The bytes that are locked. A word server locks others, past kRegionOffset.
inline constexpr std::int64_t kFormatLockByte = 0;
inline constexpr std::int64_t kFormat2UseLockByte = 1 + kMaxPeers;
inline constexpr std::int64_t kUseLockByte = kFormat2UseLockByte + 1 + kMaxPeers;
inline constexpr std::int64_t kPeerLockByte = kUseLockByte + 1;
inline constexpr std::int64_t kFirstPunchLockByte = kPeerLockByte + 1;
inline constexpr std::int64_t kPunchLocksOfASeat = 1024;
inline constexpr std::int64_t kFirstPresenceLockByte = kFirstPunchLockByte + kMaxPeers * kPunchLocksOfASeat;
// An office's seat has one for its presence, and the rest for punches.
inline constexpr std::int64_t kLocksOfAnOfficeSeat = 256;
constexpr std::int64_t first_lock_byte_of_office(Seat seat) {
  return std::int64_t{kRegionOffset} - (office_seat(64) - seat) * kLocksOfAnOfficeSeat;
}
static_assert(kFirstPresenceLockByte + std::int64_t{2} * kMaxPeers <=
              first_lock_byte_of_office(office_seat(0)));

// Fails with `code`, naming the fault, unless a pool can have this spec.
void check_spec(const PoolSpec& spec, Errc code, const std::string& path);

// Of any version.
bool starts_as_a_label(const Medium& medium);
// Whether it starts as a label does, and the rest is cut short or fails its checksum, or the reverse.
bool has_damaged_label(const Medium& medium);
// Whether it has a sound label, and its format was finished.
bool holds_a_table(const Medium& medium);
// Puts it right if a file's has one flipped bit.
void mend_label(const Medium& medium);
// Gives the label even if it is not ready. Fails with Errc::bad_region if it is missing, damaged or newer.
Label read_label(const Medium& medium);
// The same, and refuses a half-formatted or truncated pool too. It waits for a format that is under way,
// and fails with Errc::timeout if that takes too long.
Label read_ready_label(const Medium& medium, Duration patience = ByteLock::kPatience);
void write_label(const Medium& medium, const Label& label);

}  // namespace fablock::detail
