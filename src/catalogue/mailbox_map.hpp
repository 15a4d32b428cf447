// Up to format 5 a peer could *offer* rows to a column's holder, through a mailbox from each seat to each
// other. Nobody writes these any more. This folder reads what they hold, so that the tokens of those offers
// settle.
//
// What their writers kept to:
//   O1  A parcel dies with the hold that it names. No other hold commits it.
//   O2  A holder takes a sender's parcels in order, and none twice. If it cannot take one for a hold that
//       stands, it ends that hold.
//   O3  A parcel's intent lands before its commit, and its seal after. So once the hold has ended, a verdict
//       that nobody has touched means no. A blank one does not: see ruling.hpp.
//   O4  A life is swept only when each holder to which it had an open mailbox has bid it farewell, has
//       stopped serving or is revoked.
//   O5  A verdict that a token may ask for is copied before its slot is used again. See kept_verdicts.hpp.
//
// The mailboxes start blank. Every word carries a check, and garbage says nothing.
#pragma once

#include <optional>

#include "region/layout.hpp"

namespace fablock::detail {

inline constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

class MailboxMap {
 public:
  // Two words: the intent and the seal.
  static constexpr std::size_t kVerdictWords = 2;
  static constexpr unsigned kRingOffsetBits = 14;

  MailboxMap(const Layout& layout, Extent space, const Costs& costs);

  // A region may be opened by path, and later served. Each has heads and verdicts of its own, and all else
  // lies where it does whatever the back end.
  MailboxMap of_other_back_end() const;

  bool for_network() const { return network_; }
  std::uint32_t seats() const { return seats_; }
  std::uint64_t salt() const { return salt_; }
  // Writers never share one, and each parcel fills whole ones.
  std::uint32_t granule() const { return granule_; }
  // How many parcels one mailbox can have undecided. It is a power of two.
  std::uint32_t window() const { return network_ ? network_window_ : kWindowOnMemory; }
  std::uint32_t ring_bytes() const { return ring_bytes_; }

  // The sender writes these. An opening is the life that may have parcels undecided, or 0.
  Address openings(Seat sender) const { return start_ + 2 * table_bytes_ * sender; }
  Address head(Seat holder, Seat sender) const { return heads(holder) + Address{sender} * granule(); }
  Address ring(Seat holder, Seat sender) const {
    return rings_ + (Address{sender} * seats_ + holder) * ring_bytes_;
  }

  // The holder writes these. A farewell is the newest life of that sender that it will never serve again. In
  // the holder's own place stands the life that is serving, or 0.
  Address farewells(Seat holder) const { return openings(holder) + table_bytes_; }
  Address verdicts(Seat holder) const { return heads(holder) + std::uint64_t{seats_} * kLineBytes; }
  std::size_t verdict_words() const { return std::size_t{seats_} * window() * kVerdictWords; }
  std::size_t verdict_index(Seat sender, std::uint32_t parcel) const {
    return (std::size_t{sender} * window() + parcel % window()) * kVerdictWords;
  }

  // Openings and farewells are LifeTables.
  Address anchor(Address table) const { return table + table_bytes_ - kLineBytes; }
  std::uint64_t encode_life(Address at, Life life) const;
  std::optional<Life> decode_life(Address at, std::uint64_t word) const;

 private:
  // An answer takes microseconds, and one verdict for each sender keeps them all in a few lines.
  static constexpr std::uint32_t kWindowOnMemory = 1;

  std::uint64_t part_bytes(std::uint32_t window) const;
  // Each holder's block has its heads and verdicts on memory, and then those over a network.
  Address block(Seat seat) const { return openings(seats_) + seat * block_bytes_; }
  Address heads(Seat holder) const { return block(holder) + (network_ ? network_part_at_ : 0); }

  std::uint32_t seats_;
  std::uint64_t salt_;
  bool network_;
  std::uint32_t granule_;
  std::uint32_t network_window_;
  Address start_;
  std::uint64_t table_bytes_;
  std::uint64_t network_part_at_;
  std::uint64_t block_bytes_;
  Address rings_;
  std::uint32_t ring_bytes_;
};

}  // namespace fablock::detail
