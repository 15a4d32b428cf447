// The columns that a stripe's latest passes have made longer, for followers. Only word servers have it.
//
// It is a ring at the far end of the first office's journal, with an entry for each pass. A position counts
// bytes, and region/news.hpp has the word that says where the list ends. Whoever cannot follow the entries up
// to there must look at every record. So a writer that cannot say what has changed makes that word jump.
#pragma once

#include "lock/office/journal.hpp"
#include "region/news.hpp"

namespace fablock::detail {

struct NewFrames {
  std::uint32_t place = 0;  // See NewsLines::place_of().
  std::uint64_t units = 0;
};

class ChangeList {
 public:
  explicit ChangeList(const OfficeMap& map);

  std::uint32_t bytes() const { return bytes_; }
  // Whether a journal of that size leaves the ring alone.
  bool is_clear_of(std::size_t journal_bytes) const { return journal_ + journal_bytes <= start_; }
  // These take at most the ring's size. The bytes that are read come back side by side even if they wrap.
  ReadSlot add_read(AccessBatch& batch, std::uint64_t at, std::size_t size) const;
  void add_write(AccessBatch& batch, std::uint64_t at, std::span<const std::byte> entry) const;

  void encode(std::uint64_t at, std::span<const NewFrames> growths, std::vector<std::byte>& entry) const;
  // The size of the entry that begins with those bytes. It is not verified, and may be more than they are.
  static std::size_t claimed_bytes(std::span<const std::byte> start);
  // False unless `entry` is the whole entry for that position.
  bool decode(std::uint64_t at, std::span<const std::byte> entry, std::vector<NewFrames>& growths) const;

  // What the word at NewsLines::end_of_list() means. Entries are whole words.
  static std::uint64_t position_in(std::uint64_t word) { return word - word % sizeof word; }

 private:
  std::uint32_t checksum_of(std::uint64_t at, std::span<const std::byte> entry) const;

  Address journal_;
  std::uint32_t bytes_;
  Address start_;
  std::uint64_t salt_;
};

// For a redo, once its records have landed.
void add_jump_of_changes(AccessBatch& batch, const OfficeMap& map, const PassJournal& journal);

// One term's. Not thread-safe.
class ChangeWriter {
 public:
  // It starts a read, which begin() ends on the same thread. So that can share a round trip.
  ChangeWriter(Fabric& fabric, const OfficeMap& map);
  void begin();

  void note(DomainIndex index, std::uint64_t units) {
    if (is_kept_) growths_.push_back({NewsLines::place_of(map_.layout(), index), units});
  }
  // These two go in a pass's batch. The first may need a new page, and its pass may still be given up. The
  // second goes after the records and before the seals.
  void write_entry(AccessBatch& batch, const PassJournal& journal);
  void write_end(AccessBatch& batch);

 private:
  const OfficeMap map_;
  const ChangeList list_;
  const bool is_kept_;
  LateLine stored_end_;
  std::uint64_t end_ = 0, next_end_ = 0;
  std::vector<NewFrames> growths_;
  std::vector<std::byte> entry_;
};

}  // namespace fablock::detail
