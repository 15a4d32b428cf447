// One pass: it judges parcels, and then writes all that follows from them as one batch. journal.hpp has the
// order of the writes, and the reasons. It keeps its buffers, so a row costs no allocation.
#pragma once

#include "lock/office/change_list.hpp"
#include "lock/office/journal.hpp"
#include "steward/cursor_table.hpp"
#include "steward/served_columns.hpp"
#include "steward/steward.hpp"

namespace fablock::detail {

// For measuring a run's rows.
inline RowPlan plan_for(const ServedColumn& column, bool is_part) {
  return {column.framing, 0, {.partner = is_part ? column.index : 0}};
}

// From the first judge() until its batch is posted, no column may be lent or let go. Not thread-safe.
class StewardPass {
 public:
  StewardPass(const OfficeMap& map, ServedColumns& columns, CursorTable& cursors, ChangeWriter& changes,
              bool takes_fenced_rows);

  std::size_t parcels() const { return parcels_.size(); }
  bool may_carry(const RunHeader& run) const {
    return run.unknown == 0 && (takes_fenced_rows_ || !run.fenced);
  }
  bool has_room_for(const SoundParcel& parcel) const;
  // For a column that is ready. Whether those rows should wait while its retention prepares to make room.
  bool awaits_a_drop(const ServedColumn& column, const RunHeader& run, PackedRows rows);
  // One sender's parcels must come side by side.
  void judge(Seat sender, const SoundParcel& parcel, Time now);
  // In its place, for a pass that is to end in write_refusals().
  void refuse(Seat sender, const SoundParcel& parcel) { parcels_.push_back({sender, parcel}); }

  // The writes as far as the journal, which are all that may need new pages. The parcels' bytes must still be
  // there.
  void write_rows(AccessBatch& batch);
  // The rest. The pass is then empty, and its batch must be posted.
  void write_commit(AccessBatch& batch, StewardCounts& counts);
  // In place of those two, if the disk is full. It needs no new page, and sends every row to the lock, which
  // can say whether that one fits.
  void write_refusals(AccessBatch& batch, StewardCounts& counts);

 private:
  static constexpr std::uint32_t kNoRun = ~std::uint32_t{0};

  struct JudgedParcel {
    Seat sender;
    SoundParcel parcel;
  };
  struct PlacedRun {
    PackedRows rows;
    OfferName name;
    bool stamped, joined;
    std::uint32_t next = kNoRun;  // In the same column.
    // Of a part: the next column of its rows, and where `links_` has the ends of that one's.
    DomainIndex partner = 0;
    std::uint32_t first_link = 0;
  };
  struct Part {
    RunHeader run;
    PackedRows rows;
    ServedColumn* column;  // It may be null.
  };
  struct GrownColumn {
    ServedColumn* column;
    std::uint32_t first_run, last_run;
  };

  bool has_grown(const ServedColumn& column) const;
  // With the runs that this pass has placed.
  Position end_of(const ServedColumn& column) const;
  bool is_full_for(const ServedColumn& column, std::uint64_t lines) const;
  RunVerdict::Kind obstacle(ServedColumn& column, Seat sender, const RunHeader& run, PackedRows rows,
                            Epoch floor, Time now);
  // Empty if the column has room for them.
  std::optional<RunVerdict> lack_of_room(ServedColumn& column, const RunHeader& run, std::uint64_t lines,
                                         Time now);
  RunVerdict place(ServedColumn& column, const RunHeader& run, PackedRows rows, OfferName name, Time now);
  RunVerdict add_run(ServedColumn& column, const RunHeader& run, const PlacedRun& placed, std::uint64_t count,
                     std::uint64_t lines);
  void give_verdict(ServedColumn* column, Seat sender, const RunVerdict& verdict, std::size_t bytes,
                    Time now);

  // pass_parts.cpp
  bool may_take_a_part(const ServedColumn& column) const;
  bool may_take_parts_of(const SoundParcel& parcel) const;
  void judge_parts(Seat sender, Epoch floor, Time now);
  RunVerdict::Kind obstacle_to(const Part& part, Seat sender, Epoch floor, Time now);

  void prefetch_after(std::size_t place) const;
  void write_frames(AccessBatch& batch, const GrownColumn& grown, Position end);
  void follow_journal(AccessBatch& batch);
  void finish(StewardCounts& counts);

  const OfficeMap map_;
  const ParcelLimits limits_;
  ServedColumns& columns_;
  CursorTable& cursors_;
  ChangeWriter& changes_;
  const bool takes_fenced_rows_;

  std::vector<JudgedParcel> parcels_;
  std::vector<RunVerdict> verdicts_;
  std::vector<PlacedRun> runs_;
  std::vector<Part> parts_;  // Of the rows for several columns that are being judged.
  std::vector<Position> links_;
  std::vector<GrownColumn> grown_;  // In the order of the journal's tails.
  PassJournal journal_;
  std::uint64_t rows_ = 0, row_bytes_ = 0, frame_bytes_ = 0;
  bool has_limits_ = false;  // Some column of `grown_` has a limit of bytes.
  std::vector<std::byte> scratch_;
};

}  // namespace fablock::detail
