// Every choice of the lock that is about speed, made from the costs that the back end declares. All the paths
// are safe, and peers that choose differently are safe together.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

class Tuning {
 public:
  explicit Tuning(const Costs& costs) : costs_(costs) {}

  // Only round trips count, so a caller dashes, and reads many slots where one might do.
  bool network() const { return costs_.network; }
  // A batch of lines costs little more than one. If not, reading ahead only makes a line staler.
  bool reads_ahead() const { return costs_.cheap_batches; }

  // After this many grants in a row, a peer may come back without the splitter.
  bool favours(unsigned streak) const { return !network() && streak >= 4; }
  // Whether so many grants in that time make a look at the claim cheaper than the collisions that it
  // prevents.
  bool is_busy(std::uint64_t grants, Duration span, std::uint32_t peers) const {
    const Duration repair = 12 * costs_.access + std::min(peers, 64U) * costs_.next_line;
    return grants > 0 && span / grants < 96 * repair;
  }
  // How many slots the cursor may pass in one release, and how many come with each look of a waiter.
  int cursor_stride() const { return network() ? 64 : 1; }
  int slots_with_a_look() const { return network() ? 8 : 0; }
  // The same for a borrower's dash. Whoever it finds there is spared a turn of the office.
  static constexpr int kSlotsWithALoan = 256;

  // What was read on entry is good for a release that comes within this time.
  Duration prompt_hold() const { return costs_.access / 2; }
  // The same for a borrower, whose next read would keep all of the column's rows waiting.
  Duration prompt_loan() const { return costs_.access; }
  // After this, a waiter may well have given up or died since it rang.
  Duration long_hold() const { return 40 * costs_.access; }

  // Behind one holder for this long, a waiter says that it is outside, and so pays two more accesses to
  // enter. A server never tears a record.
  bool waits_outside(Duration behind) const { return !network() && behind > 200 * costs_.access; }

  // How long the record may stand still before a waiter asks why.
  Duration patience() const { return 30 * costs_.access; }
  // How long a reader watches a shared record stand still before it queues. Behind an owner there is a
  // queue, whose next waiter may have to wake up first.
  Duration readers_patience(bool owned) const {
    if (network()) return 8 * costs_.access;
    return std::max<Duration>(400 * costs_.access, std::chrono::milliseconds(owned ? 2 : 0));
  }
  // If nobody won the splitter, the last claimer asks first, so there is usually one repairer.
  Duration claimers_patience() const { return (network() ? 2 : 4) * costs_.access; }
  static constexpr int kClaimersQuestions = 3;
  // Past this many dead seats, their slots are read only where the hints show no dead holder.
  static constexpr std::size_t kFewDead = 8;
  // Whether a repairer reads the slots of empty seats too. It then need not start over for a joiner.
  bool reads_every_slot(std::uint32_t seats, std::uint32_t peers) const {
    return network() && seats <= std::max(64U, 4 * peers);
  }
  // Whether to read so many lines first, if that may spare so many. A link of 1 Gbit/s carries one in about
  // half a microsecond. A full link lengthens the measured round trip, just when bytes matter most.
  bool reads_first(std::size_t lines, std::size_t spared) const {
    const Duration round_trip = std::min<Duration>(costs_.access, std::chrono::milliseconds(5));
    return spared > lines + (network() ? round_trip / Duration(500) : 256);
  }
  // Among more peers than this, one sweeper takes all deaths.
  static constexpr std::uint32_t kCrowd = 128;
  // Whether every survivor sweeps a share. Over a network they would only queue at the same servers.
  bool shares_sweeps() const { return !network(); }
  // How long a sweeper has before another takes over. Most passes take less, and after one lost turn there is
  // still time for another.
  Duration sweepers_turn() const {
    return std::max<Duration>(std::chrono::milliseconds(60), 20 * costs_.access);
  }
  // A round that leaves a caller with no rival in sight and no lock is rare, unless the domain is damaged.
  static constexpr int kRoundsOfALastTry = 16;
  // What the other repairers need to see a lower flag and give way.
  Duration brief_repair(std::uint32_t peers) const {
    return 12 * costs_.access + 2 * peers * costs_.next_line;
  }

  // The most domains that a sweep repairs together. They are all shut meanwhile, which pays only for as many
  // as it takes to outweigh the round trips, or on memory a crowd's footprints.
  std::size_t largest_batch(std::uint32_t peers) const {
    return network() ? std::max<std::size_t>(64, costs_.access / Duration(500)) : (peers > kCrowd ? 32 : 1);
  }
  // How long a caller with no time waits for a repair that is under way, or for such a batch.
  Duration longest_repair(std::uint32_t peers) const {
    using std::chrono::milliseconds;
    return brief_repair(peers) + milliseconds(10) +
           (network() ? std::min<Duration>(500 * costs_.access, milliseconds(100)) : Duration{});
  }

  // How long it waits for an office to let go, from its first request. A timeout can be that late, so the
  // nearer a network is to memory, the less it waits.
  Duration longest_lending() const {
    using std::chrono::milliseconds;
    if (!network()) return milliseconds(10);
    const Duration least = std::clamp<Duration>(2000 * costs_.access, milliseconds(10), milliseconds(100));
    return std::clamp<Duration>(32 * costs_.access, least, milliseconds(200));
  }

  // Whether a wait behind so many grants shows a queue that should be left to empty, if each was held that
  // long. Over a network a waiter needs no core until its turn, so a long queue does no harm while it moves.
  bool is_convoy(Duration waited, std::uint64_t grants, Duration hold) const {
    if (grants <= 4 || waited < std::chrono::microseconds(200)) return false;
    return network() ? crawls(waited, grants, hold) : waited / grants >= 2 * hold;
  }
  // Whether that wait was far longer than the holds explain.
  bool crawls(Duration waited, std::uint64_t grants, Duration hold) const {
    return waited > std::chrono::microseconds(500) && waited / grants > 4 * (hold + 10 * costs_.access);
  }

 private:
  Costs costs_;
};

}  // namespace fablock::detail
