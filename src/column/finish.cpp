// An owner's side of redo.hpp. The writer of a transaction and the next owner after its crash take the same
// steps.
#include "catalogue/writer.hpp"
#include "column/owner.hpp"
#include "column/redo.hpp"
#include "column/saving.hpp"

namespace fablock::detail {

void Owner::post_phase(Phase phase, Position new_tail) {
  const bool repaired = holding_.repaired_in == grant().epoch;
  const std::uint64_t cut_short = repaired ? 0 : grant().cargo.value & Cargo::kCutShort;
  holding_.hold().post_commit(with_phase(cargo_with(std::max(new_tail, tail()) | cut_short), phase));
}

void Owner::count_any_rewrite(AddressRange offsets) {
  AddressRange& written = memory.written;
  if (std::exchange(memory.wrote_in, grant().epoch) != grant().epoch) {
    written = offsets;
  } else if (offsets.end <= written.begin || written.end <= offsets.begin) {
    written = {std::min(written.begin, offsets.begin), std::max(written.end, offsets.end)};
  } else {
    const std::uint64_t word = encode_rewrites(ring.layout, ring.entry, grant().epoch, ++memory.rewrites);
    post_writes(ring.fabric, {head_line(ring.layout, ring.entry.index), kLineBytes},
                std::array{Write{kRewritesOffset, std::as_bytes(std::span(&word, 1))}});
    written = offsets;
  }
}

Owner::Eraser Owner::apply(const Redo& redo) {
  // Its area shows a backup that it was made, but not that a later write has undone it.
  if (!redo.writes.empty()) {
    memory.wrote_in = grant().epoch;
    memory.written = {0, ring.entry.extent.size};
  }
  post_writes(ring.fabric, ring.entry.extent, redo.writes);
  ring.fabric.fence();
  if (redo.bounds.head == 0) return {};
  // The new rows first, or the erasure would take them for leftovers.
  if (redo.bounds.tail > tail()) post_phase(Phase::redo, redo.bounds.tail);
  return drop(redo.bounds.head);
}

// Plain data that this hold has written stays out of the readers' sight until the release.
void Owner::end_redo(const Redo& redo, Position new_tail) {
  if (redo.epoch == grant().epoch) holding_.writing_in = grant().epoch;
  const bool has_rows = std::max(new_tail, tail()) != ring.entry.origin;
  post_phase(!has_rows && holding_.writing_in == grant().epoch ? Phase::writing : Phase::none, new_tail);
}

Redo Owner::own_redo() const {
  std::optional<Redo> redo = standing_redo(ring);
  if (redo) return *std::move(redo);
  ring.fabric.complete();  // A read that a revocation overtook may have seen the next owner's writes.
  fail(Errc::corrupt, "the record of domain '", ring.entry.name, "' has changed under its owner");
}

void Owner::finish_redo(Time deadline) {
  const Redo redo = own_redo();
  const bool committed = is_committed(ring, redo);
  holding_.peer().platform().mark(committed ? "redo.replayed" : "redo.dropped", ring.entry.index);
  if (committed) save_lines(ring, redo.decider != 0 ? redo.decider : ring.entry.index);  // (R5)
  const Eraser erase = committed ? apply(redo) : nullptr;
  if (committed) save_domain(ring);
  const auto end = [&] {
    end_redo(redo, committed ? redo.bounds.tail : 0);
    ring.fabric.complete();
  };
  if (redo.decider == 0) end();
  if (redo.decider != 0) with_catalogue(holding_.tenure().locks, deadline, [&](Hold&) { end(); });  // (R4)
  save_lines(ring, ring.entry.index);
  if (erase) erase();
}

}  // namespace fablock::detail
