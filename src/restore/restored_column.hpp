// One domain on its way through a restore. The steps come in the order in which they are declared.
#pragma once

#include <map>

#include "column/frame.hpp"
#include "restore/entries.hpp"
#include "restore/split_rows.hpp"

namespace fablock::detail {

class RestoredColumn {
 public:
  RestoredColumn(Fabric& fabric, const Layout& layout, SalvagedDomain domain)
      : domain_(std::move(domain)), ring_{fabric, layout, domain_.entry} {}
  RestoredColumn(const RestoredColumn&) = delete;

  const DomainEntry& entry() const { return domain_.entry; }
  Bounds bounds() const { return {line_.head, tail_of(cargo_)}; }
  Floors highest() const;

  // Works out what its lock and its two lines should say.
  void salvage();
  void post_lines(Epoch epoch) const;
  // Takes on what other domains have decided for it, and finishes its redo.
  void settle_tail();
  // One round of the search for split rows. The first also finds damaged rows, and those past the tail.
  void scan(SplitRows& split);
  std::vector<TakenRow> taken() const;
  // Withdraws the split rows, and erases all the free space, where a stale position could find a lost row.
  void take_out_rows(Pool& pool, Epoch epoch);
  void lift(const Floors& floors);
  void mend_if_dataset(Pool& pool, Epoch epoch);

  std::vector<std::string> losses;

 private:
  struct Frame {
    FrameHeader header;
    std::vector<std::byte> contents;
  };

  void start_empty();
  void salvage_deliveries(const Line& line);
  void salvage_bounds(const Line& line);
  Position replay_redo();
  void note_rows_past_tail();
  void post_record(Epoch epoch) const;

  SalvagedDomain domain_;
  Ring ring_;
  Cargo cargo_;
  HeadLine line_;
  Deliveries deliveries_;
  bool deliveries_lost_ = false;
  std::optional<std::uint64_t> blank_start_;

  bool scanned_ = false;
  std::set<DomainIndex> partners_;
  std::map<Position, Frame> split_;
  std::vector<TakenRow> past_tail_;
};

}  // namespace fablock::detail
