// One domain on its way through a restore. The steps come in the order in which they are declared, and
// restore.cpp says why.
#pragma once

#include <map>

#include "column/scan.hpp"
#include "restore/dataset.hpp"
#include "restore/entries.hpp"
#include "restore/lost_phase.hpp"
#include "restore/orphans.hpp"
#include "restore/sources.hpp"
#include "restore/split_rows.hpp"
#include "restore/torn_submissions.hpp"

namespace fablock::detail {

class RestoredColumn {
 public:
  RestoredColumn(Pool& pool, Fabric& fabric, const Layout& layout, SalvagedDomain domain, Losses& losses)
      : pool_(pool), losses_(losses), domain_(std::move(domain)), ring_{fabric, layout, domain_.entry} {}
  RestoredColumn(const RestoredColumn&) = delete;

  const DomainEntry& entry() const { return domain_.entry; }
  Bounds bounds() const { return {line_.head, tail_of(cargo_)}; }
  Floors highest() const;
  bool is_long() const;

  // Works out what its lock and its two lines should say.
  void salvage(const Root& root, const OfficeSpace& offices);
  SalvagedParty as_party();
  // Whether it starts blank on the word of a deleted domain's lines, which lie at another index.
  bool hides_anothers_bytes() const { return hides_anothers_bytes_; }
  void write_deliveries() const;
  void write_head_and_record(Epoch if_damaged) const;
  // Takes on what other domains have decided for it, and finishes its redo.
  void deliver();
  // One round of the search for split rows. The first also finds damaged rows, and intact ones out of bounds.
  void scan(SplitRows& split);
  void take_split_rows() const;
  ScannedColumn scanned() const;
  // Also begins to withdraw the split rows.
  void end_phase(Epoch epoch);
  // Logs the cut, withdraws the split rows, and erases every row that a lost position could find.
  void take_out_rows(Epoch epoch);
  void jump(const Floors& floors);
  void mend_any_annex() const;
  // Closes its sources and sets their offsets. It also mends a dataset.
  void mend_contents(Epoch epoch);

 private:
  struct SplitRow {
    FrameHeader header;
    std::vector<std::byte> contents;
  };

  bool has_had_rows() const { return bounds().tail != entry().origin; }
  std::uint64_t free_lines() const;
  StoredBounds hear_lines(const Root& root, const Line& first, const Line& second);
  void salvage_blank_start(const Line& line);
  Bounds replay_redo();
  void find_cuts();
  bool was_cut_off(Position at, const FrameHeader& header) const;
  void take_cut_off_row(Position at, const FrameHeader& header, const FrameBody& body, SplitRows& split);
  void find_half_withdrawn(const Bounds& damaged, const FrameVisitor& visit) const;
  bool was_never_committed(const FoundFrame& row) const;
  void take_rows_out_of_bounds();
  void move_log(const Bounds& moved, Epoch epoch);
  SourceRecords close_sources(const KeptStamps& kept, Epoch epoch);

  Pool& pool_;
  Losses& losses_;
  SalvagedDomain domain_;
  Ring ring_;
  Cargo cargo_;
  HeadLine line_;
  Deliveries deliveries_;
  std::optional<std::uint64_t> blank_start_;
  bool hides_anothers_bytes_ = false;

  bool scanned_ = false;
  bool has_misplaced_frames_ = false;
  std::vector<Bounds> damaged_;
  LastStamps stamps_;
  TornSubmissions torn_;
  DatasetState dataset_;
  std::set<DomainIndex> partners_;
  std::map<Position, SplitRow> split_;
  bool names_dropped_parts_ = false;  // No round has doubted those yet.
  std::size_t rows_in_doubt_ = 0;
  Position first_in_doubt_ = kMaxPosition;
  std::map<Position, Epoch> least_epoch_from_;  // Of a committed row, by the cuts.
  std::vector<Bounds> cut_off_;
  std::vector<Bounds> strays_;  // Runs of the rows that were out of bounds.
};

}  // namespace fablock::detail
