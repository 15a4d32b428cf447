// A carry: the changed lines of the pages, or of the directories, that a checkpoint does not write in place.
//
// They lie side by side in sealed blocks, so thousands of them cost the disk one request. A page is then what
// the file has in its place, which its checksum still describes, with these lines on top. Each checkpoint
// writes its carries whole, to the places that the ledger does not use.
#pragma once

#include "server/core/pages.hpp"

namespace fablock::detail::server {

// What a ledger says of one.
struct CarryNote {
  std::uint64_t name = 0;  // A checksum of it all. Each block has it, so an earlier carry's do not pass.
  std::uint32_t blocks = 0;
  std::uint32_t place = 0;

  bool operator==(const CarryNote&) const = default;
};

class Carry {
 public:
  explicit Carry(CarryOf kind) : kind_(kind) {}
  // A block that is damaged or cannot be read is left out.
  Carry(CarryOf kind, Disk& disk, const Area& area, const CarryNote& note);

  // For a stripe that has lost its ledger. The log has all that came after whichever carry is whole.
  static CarryNote find(CarryOf kind, Disk& disk, const Area& area);
  // Makes a hole of all that the note does not name. An old carry may have bytes that were discarded.
  static void free_others(CarryOf kind, Disk& disk, const Area& area, const CarryNote& note);
  // The most that a page's lines add to a carry, and how much of that fits in so many blocks.
  static std::size_t bytes_for(LineSet lines);
  static std::size_t room_in(std::size_t blocks);

  // Takes those that are carried, the last first.
  void fill(std::span<PageChanges::Item* const> items);
  // Makes blocks() fit for that place.
  CarryNote seal_for(const Area& area, unsigned place);
  CarryOf kind() const { return kind_; }
  View blocks() const { return blocks_; }

  bool damaged() const { return damaged_; }
  // In the order in which they were taken.
  void put_into(Pages& pages) const;

 private:
  void add(const PageChanges::Item& item);

  CarryOf kind_;
  Bytes blocks_;
  bool damaged_ = false;
};

}  // namespace fablock::detail::server
