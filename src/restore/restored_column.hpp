// One domain on its way through a restore. The steps come in the order in which they are declared, and
// restore.cpp says why.
#pragma once

#include <map>

#include "column/scan.hpp"
#include "restore/entries.hpp"
#include "restore/orphans.hpp"
#include "restore/sources.hpp"
#include "restore/split_rows.hpp"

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
  void take_out_rows(Epoch epoch) const;
  void jump(const Floors& floors);
  void mend_if_dataset(Epoch epoch);
  void close_sources(Epoch epoch) const;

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
  void find_half_withdrawn(const Bounds& damaged, const FrameVisitor& visit) const;
  bool was_never_committed(const FoundFrame& row) const;
  void take_rows_out_of_bounds();

  Pool& pool_;
  Losses& losses_;
  SalvagedDomain domain_;
  Ring ring_;
  Cargo cargo_;
  HeadLine line_;
  Deliveries deliveries_;
  std::optional<std::uint64_t> blank_start_;

  bool scanned_ = false;
  bool has_misplaced_frames_ = false;
  std::vector<Bounds> damaged_;
  LastStamps stamps_;
  std::set<DomainIndex> partners_;
  std::map<Position, SplitRow> split_;
  std::vector<Bounds> strays_;  // Runs of the rows that were out of bounds.
};

}  // namespace fablock::detail
