// What a steward says of each run of a parcel. Verdicts count only under the parcel's seal: a steward may
// have written them and died, and its successor may judge the parcel otherwise.
#pragma once

#include "steward/parcel.hpp"

namespace fablock::detail {

struct RunVerdict {
  static constexpr std::size_t kBytes = 16;  // What a parcel sets aside for each. Most take far fewer.

  // All but the first and the last are bounces: the run has not been committed, and never will be.
  enum Kind : std::uint8_t {
    committed,
    send_again,  // Somebody else has the column, or the run before it was not committed in this term.
    take_lock,   // The office does not carry this run.
    full,        // The column has no room for the run, and would make none. Or a dataset has to be packed.
    deleted,
    // Damage has destroyed the verdict. The run is in the column whole, under its run_name(), or never will
    // be.
    in_doubt
  };

  Kind kind = in_doubt;
  // Of its first row. With `send_again` it is 0, or the most lines that a joined run of the column may have.
  std::uint64_t position = 0;
  Epoch epoch = 0;
  bool dirty = false;

  bool operator==(const RunVerdict&) const = default;

  static void fields(auto& self, auto&& field) {
    field(self.position, 60);
    field(self.kind, 4);
    field(self.epoch, kEpochBits);
    field(self.dirty, 1);
  }
};

inline Extent verdict_ring(const OfficeMap& map, const ParcelLimits& limits, Seat sender) {
  return {map.verdicts(sender), limits.verdicts * RunVerdict::kBytes};
}

// It sends all of the parcel's rows to the lock.
inline Seal seal_without_verdicts(const ParcelCover& parcel) {
  return {.parcel = parcel.id(),
          .first_verdict = parcel.first_verdict,
          .undecided = static_cast<std::uint32_t>(parcel.undecided)};
}

// Writes the verdicts of all of a parcel's runs, and gives the seal that vouches for them. `scratch` is
// reused.
Seal write_verdicts(AccessBatch& batch, const OfficeMap& map, Extent ring, const ParcelCover& parcel,
                    std::span<const RunVerdict> verdicts, std::vector<std::byte>& scratch);

// Fills `into` with a verdict for each of the sealed parcel's runs. It gives how many bytes they take, or
// nothing unless `stored` begin with the seal's own.
std::optional<std::size_t> decode_verdicts(const Seal& seal, std::span<const std::byte> stored,
                                           std::span<RunVerdict> into);

}  // namespace fablock::detail
