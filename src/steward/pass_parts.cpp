// How a pass judges rows for several columns. Their runs all get the same kind of verdict, and the journal
// commits them together. column/journalled.hpp has the reader's side.
#include "steward/pass.hpp"

namespace fablock::detail {
namespace {

std::uint64_t count_rows(PackedRows rows) {
  std::uint64_t count = 0;
  for_each_row(rows, [&](Bytes) { ++count; });
  return count;
}

}  // namespace

// A reader looks only at the first frame past the tail.
bool StewardPass::may_take_a_part(const ServedColumn& column) const {
  return !has_grown(column) || runs_[grown_[column.place_in_pass].first_run].partner != 0;  // [part-is-first]
}

// If not, the parcel waits for the next pass. Senders put such runs first.
bool StewardPass::may_take_parts_of(const SoundParcel& parcel) const {
  if (!RunHeader::load(parcel.bytes().subspan(sizeof(ParcelCover))).is_part) return true;
  bool may = true;
  parcel.for_each_run([&](const RunHeader& run, PackedRows) {
    const ServedColumn* const column = run.is_part ? columns_.find(run.index) : nullptr;
    may &= column == nullptr || may_take_a_part(*column);
  });
  return may;
}

// The lock words every error.
RunVerdict::Kind StewardPass::obstacle_to(const Part& part, Seat sender, Epoch floor, Time now) {
  const bool is_sound = part.column != nullptr && may_carry(part.run) && !part.run.stamped &&
                        parts_.size() > 1 && !part.rows.empty() &&
                        count_rows(part.rows) == count_rows(parts_.front().rows) &&
                        std::ranges::count(parts_, part.column, &Part::column) == 1;
  if (!is_sound) return RunVerdict::take_lock;
  ServedColumn& column = *part.column;
  RunHeader run = part.run;
  run.fresh = parts_.front().run.fresh;
  RunVerdict::Kind kind = obstacle(column, sender, run, part.rows, floor, now);
  if (kind == RunVerdict::committed && column.held->place().dataset) return RunVerdict::take_lock;
  if (kind == RunVerdict::committed && !may_take_a_part(column)) return RunVerdict::send_again;
  if (kind == RunVerdict::committed) {
    const std::uint64_t lines = plan_for(column, /*is_part=*/true).add_all(part.rows);
    kind = lack_of_room(column, run, lines, now).value_or(RunVerdict{kind}).kind;
  }
  return std::min(kind, RunVerdict::take_lock);
}

void StewardPass::judge_parts(Seat sender, Epoch floor, Time now) {
  RunVerdict::Kind kind = RunVerdict::committed;
  for (const Part& part : parts_)
    kind = std::max(kind, obstacle_to(part, sender, floor, now));  // [all-parts]
  const auto first_link = static_cast<std::uint32_t>(links_.size());
  for (std::size_t i = 0; kind == RunVerdict::committed && i < parts_.size(); ++i) {
    const Part& partner = parts_[(i + 1) % parts_.size()];
    RowPlan plan = plan_for(*partner.column, /*is_part=*/true);
    for_each_row(partner.rows,
                 [&](Bytes row) { links_.push_back(end_of(*partner.column) + plan.add(row.size()).end); });
  }
  const auto count = static_cast<std::uint32_t>((links_.size() - first_link) / parts_.size());
  for (std::uint32_t i = 0; i < parts_.size(); ++i) {
    const auto& [run, rows, column] = parts_[i];
    RunVerdict verdict{kind};
    if (kind == RunVerdict::committed) {
      const PlacedRun placed{.rows = rows,
                             .name = 0,
                             .stamped = false,
                             .joined = run.joined,
                             .partner = parts_[(i + 1) % parts_.size()].run.index,
                             .first_link = first_link + i * count};
      verdict = add_run(*column, run, placed, count, plan_for(*column, /*is_part=*/true).add_all(rows));
    }
    give_verdict(column, sender, verdict, 0, now);
  }
  parts_.clear();
}

}  // namespace fablock::detail
