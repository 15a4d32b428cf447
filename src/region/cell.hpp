// A line that holds 184 bits and changes all at once, although its words tear and its writer may crash.
//
// The line has two halves of four words. A write fills the half that is not current, and gives all eight
// words a new tag: a sequence number and the half being filled. So:
//   - equal tags mean that every word has landed, and the half that they name is current;
//   - mixed tags mean that a write is under way or was cut short, and the half that the newest tag does not
//     name is current. A stalled reader can see the same mix by accident, so it must see it twice running.
// No two tags that a record's writes leave together are one bit apart. So there a lone tag that is one bit
// from the other seven has been damaged, and the write is whole. One thread writes at a time, and it must
// have read or written the line since anyone else last wrote it.
//
// A half has a second form, which its checksum tells from the first. In it the payload's 16 *quick* bits
// share a word with that checksum. A word cannot tear, so a write of that word alone can change them in the
// current half. It leaves the tags as they are.
#pragma once

#include <optional>

#include "fabric/access.hpp"
#include "region/bits.hpp"

namespace fablock::detail {

class Cell {
 public:
  static constexpr unsigned kPayloadBits = 184;
  // Where the quick bits lie in the payload. In a record they are the lowest of a column's tail.
  static constexpr unsigned kQuickAt = 118, kQuickBits = 16;
  using Payload = Bits;
  // Every word of a write shows the parity of its sequence number. So a writer can tell a reader one bit
  // about a write that has not finished.
  enum class Parity : std::uint8_t { any, even, odd };
  // Only a slot's writes choose their parity, which leaves too few tags to keep them apart.
  enum class Kind : std::uint8_t { record, slot };

  // `salt` and the address go into the checksums, so that zeros or a line from elsewhere read as damage.
  Cell(Address address, std::uint64_t salt, Kind kind = Kind::record)
      : address_(address), salt_(salt), kind_(kind) {}

  // Starts a read, which load() or try_load() finishes after a fence.
  void request(Fabric& fabric) const { request_line(fabric, address_); }
  // One look at the line. Empty if it is changing. Fails with Errc::corrupt if it is damaged.
  std::optional<Payload> try_load(Fabric& fabric) { return look_at(load_line(fabric, address_)); }
  // The same, for a line that the caller has read.
  std::optional<Payload> look_at(const Line& line);
  // Looks again until the line has settled.
  Payload load(Fabric& fabric);
  Payload read(Fabric& fabric);
  // Whether the last look found a write that had not finished.
  bool torn() const;
  // Whether it found a mix of tags that one write alone cannot leave.
  bool torn_repeatedly() const;
  // Whether it found a finished write under a part of one with an odd number.
  bool torn_by_an_odd_write() const;
  // Whether one word's tag stands alone in a way that no write leaves, unless the one before was cut short
  // too. That need not make it torn().
  bool has_a_stray_tag() const;

  // Whether the line is one that this slot has never been written over: a hole in the region's file, or a
  // cell of an earlier table. It must not have been read while it changed.
  bool is_blank(const Line& line) const;

  Address address() const { return address_; }
  // What the next write stores, for a caller that makes that write itself.
  const Line& next(const Payload& payload, Parity parity = Parity::any);
  // The same in the second form. If only the quick bits differ from the last such write, it takes five bytes.
  // The bytes last until the next call.
  struct Change {
    Address address;
    std::span<const std::byte> bytes;
  };
  Change next_quickly(const Payload& payload);
  // The number of a word that any further write to that whole line changes.
  static std::size_t telltale_word(const Line& line);
  // Starts a write, which a fence finishes.
  void post(Fabric& fabric, const Payload& payload, Parity parity = Parity::any);
  // The same, over garbage. Nobody may read the line until it is done.
  void post_first(Fabric& fabric, const Payload& payload);

 private:
  const Line& next_in_form(const Payload& stored, std::uint64_t form, Parity parity);

  Address address_;
  std::uint64_t salt_;
  Kind kind_;
  Line image_{};  // What memory held at the last look or write.
};

}  // namespace fablock::detail
