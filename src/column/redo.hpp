// What a transaction does to one domain, kept in that domain's redo area until it has been done.
//
// It uses the commit of promise.hpp. A record in Phase::redo says that the area is in force. In the decider,
// writing that record is the commit. Any other domain is then prepared, and its redo counts once the decider
// promises so. spec/raw.pml is the model.
//
// Invariants:
//   R1  An area lands before its record enters Phase::redo, and does not change until the record has left it.
//   R2  Every other domain is prepared before the commit, and finished or promised before the decider is.
//   R3  A record leaves Phase::redo only after the redo has been applied, or is known never to be committed.
//   R4  After the hold that prepared a domain, it leaves Phase::redo only under the catalogue's lock. So a
//       promise, which is delivered under that lock, never meets a later owner's write of the same line.
//   R5  By path on a disk, a transaction that truncates or writes plain bytes keeps that order on the disk
//   too,
//       and nothing is done about its commit until the disk has that. See saving.hpp.
#pragma once

#include "column/promise.hpp"

namespace fablock::detail {

struct Redo {
  Epoch epoch = 0;           // Of the hold that wrote it.
  std::uint64_t serial = 0;  // Tells one hold's redos apart.
  DomainIndex decider = 0;   // 0 in the decider itself.
  Bounds bounds{};           // A column's head and tail afterwards. 0 leaves one as it is.
  std::vector<Promise> promises{};
  std::vector<Write> writes{};
  std::unique_ptr<const std::vector<std::byte>> image{};  // What the writes point into, if it has been read.

  // The bytes of an area that it takes.
  std::uint64_t size() const;
};

inline constexpr std::size_t kRedoHeaderBytes = kLineBytes;
inline constexpr std::size_t kRedoBytesForEachWrite = 8;

// Starts the write of the domain's area. A fence finishes it.
void post_redo(const Ring& ring, const Extent& area, const Redo& redo);
// Empty unless the area is intact.
std::optional<Redo> read_redo(const Ring& ring);

// The rest needs no lock, and writes nothing.

// The redo that is in force, if any. Fails with Errc::corrupt if it is damaged.
std::optional<Redo> standing_redo(const Ring& ring);
// A no is final once the redo's hold has ended, unless the redo has been finished since.
bool is_committed(const Ring& ring, const Redo& redo);
// The head, even if a committed redo has yet to move it.
Position committed_head(const Ring& ring);

// Starts the writes of plain bytes, whose lines must not be blank. A fence finishes them.
void post_writes(Fabric& fabric, const Extent& extent, std::span<const Write> writes);

}  // namespace fablock::detail
