// A seat's log in an office: copies of what a token may still ask for, made before the originals are reused.
// The newest line overwrites the oldest. Each proves itself, and nothing is concluded from one that is
// missing.
#pragma once

#include "steward/verdict.hpp"

namespace fablock::detail {

struct KeptFate {
  static constexpr std::size_t kMostVerdicts = 2;

  enum Kind : std::uint8_t {
    runs,         // It has the verdicts of `count` of the parcel's runs, from `first_run` on.
    all_bounced,  // The parcel was sealed with no verdicts.
    never_judged  // Neither this parcel nor any later one of its life ever was or will be. It has no
                  // checksum.
  };

  ParcelId parcel{};
  std::uint16_t first_run = 0;
  Kind kind = runs;
  std::uint8_t count = 0;
  std::array<std::byte, kMostVerdicts * RunVerdict::kBytes> verdicts{};

  // Empty if it says nothing of that run.
  std::optional<RunVerdict> verdict(const ParcelId& of, std::uint32_t run) const;
};

using KeptFates = std::vector<KeptFate>;

// Adds as many as those verdicts need.
void add_fates(KeptFates& fates, const ParcelId& parcel, std::uint32_t first_run,
               std::span<const RunVerdict> verdicts);

struct KeptLog {
  KeptFates fates;
  std::uint64_t next = 0;  // The number for the next line.
};

KeptLog read_kept_log(Fabric& fabric, const OfficeMap& map, Seat sender);
void post_kept_line(Fabric& fabric, const OfficeMap& map, Seat sender, std::uint64_t number,
                    const KeptFate& fate);

}  // namespace fablock::detail
