// What a look at a region found. The region is not stopped meanwhile, so this is no snapshot.
#pragma once

#include "catalogue/catalogue.hpp"
#include "inspect/offices.hpp"
#include "inspect/seats.hpp"
#include "inspect/space.hpp"
#include "table/seat_counts.hpp"

namespace fablock::inspect {

// The region has no clock. An age is a count of the peer's own beats, so it falls short if they came late.
struct PeerReport {
  Who who;
  Duration age{};
  Duration silence{};  // Since its beat was last seen to change, or else since the watch began.
  bool heard = false;  // If not, `silence` is only a lower bound.
  ThreadQueue queue{};
  std::string obstacle{};         // Why its revocation is held up, if one is.
  bool unfreezable_work = false;  // See JobRecord, for both.
  bool stray_work = false;
  std::size_t holds = 0;
  std::size_t waits = 0;
  ProgramVersion version = 0;
};

// A holder or a waiter.
struct Party {
  Who who;
  std::optional<Duration> age{};  // Empty if its life is revoked.
};

struct DomainReport {
  DomainEntry entry;
  Epoch epoch = 0;     // The holder's, or else the last one's.
  Epoch spent = 0;     // Never lower in a later report, as `epoch` can be once a caller has given up.
  bool dirty = false;  // What the next owner will be told, unless the holder changes it.
  std::optional<Party> holder{};
  std::vector<Party> waiters{};  // The longest first.
  std::vector<Party> readers{};  // The live ones, likewise. A writer that waits for them is a waiter.
  double grants_per_s = 0;       // How fast the epoch rose. Repairs count too.
  bool damaged = false;
  bool delegated = false;       // Its office holds it.
  std::uint64_t row_bytes = 0;  // How much of the extent its rows take.

  double fill() const {
    return row_bytes == 0 ? 0 : static_cast<double>(row_bytes) / static_cast<double>(entry.extent.size);
  }
  bool orphaned() const { return holder && !holder->age; }
  // A live holder has been told, and its mark_clean() is stored only at its unlock.
  bool awaits_repair() const { return dirty && (!holder || orphaned()); }
  bool notable() const { return damaged || dirty || holder || !waiters.empty() || !readers.empty(); }
  // "free", "held", "shared", "delegated", "orphaned" or "damaged".
  std::string_view state() const;
};

// The latest life of a seat to end, if it did not simply leave.
struct RevocationReport {
  Who victim;
  std::optional<Seat> by{};
  Cause cause = Cause::none;
  bool swept = false;  // Its domains have all been reclaimed.
};

struct Totals {
  std::size_t domains = 0;
  std::size_t held = 0;
  std::size_t delegated = 0;
  std::size_t readers = 0;
  std::size_t waiters = 0;
  std::size_t dirty = 0;
  std::size_t damaged = 0;
  std::uint64_t allocated_bytes = 0;
  std::uint64_t row_bytes = 0;
  double grants_per_s = 0;
};

struct Report {
  Geometry geometry;
  Backend backend = Backend::shim;
  Duration sampled{};  // The time over which rates were measured.
  Totals totals{};
  Space space{};
  std::vector<PeerReport> peers{};
  // Damaged, orphaned, awaited, held and dirty ones first, and within each kind the hottest first. The
  // catalogue's own lock is among them only while it is held or damaged.
  std::vector<DomainReport> domains{};
  std::vector<OfficeReport> offices{};
  std::vector<RevocationReport> revocations{};
  std::vector<std::string> catalogue_faults{};  // Entries that are missing from `domains`.
  std::optional<SeatCounts> counts{};           // The sum over all seats, if the region has room for them.
  bool has_offers = false;
  std::uint64_t gap_needed_for_offers = 0;  // On each stripe. 0 if the region is too small ever to have them.
};

inline constexpr std::string_view kCatalogueName = "(catalogue)";

std::string_view name(Backend backend);

// Sorts the domains, and counts the totals and what each peer holds and waits for.
void summarize(Report& report);
// By rate, and then by epoch, which counts all the grants there have been.
std::vector<const DomainReport*> hottest(const Report& report, std::size_t count);
// The offices that have judged rows since the last report, the slowest first.
std::vector<const OfficeReport*> slowest_stripes(const Report& report);
// The columns whose holders have lately kept rows waiting, with the longest such wait, the worst first.
using SlowDomain = std::pair<const DomainReport*, Duration>;
std::vector<SlowDomain> slowest_columns(const Report& report);
// Columns that have rows and are at least that full, the fullest first.
std::vector<const DomainReport*> fullest(const Report& report, std::size_t count, double least = 0.5);

}  // namespace fablock::inspect
