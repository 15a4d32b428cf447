#include "restore/lost_phase.hpp"

#include "column/gaps.hpp"
#include "restore/mend.hpp"
#include "restore/records.hpp"

namespace fablock::detail {
namespace {

std::optional<Redo> redo_in_area(const Ring& ring) {
  Result<std::optional<Redo>> redo = attempt([&] { return read_redo(ring); });
  // A full disk may refuse even to read a page that nobody has written.
  return redo.is(Errc::corrupt) || redo.is(Errc::no_space) ? std::nullopt : std::move(redo).value();
}

bool is_applied(const SalvagedParty& party, const Redo& redo) {
  const Ring& ring = party.ring;
  const auto is_there = [&](const Write& write) {
    if (write.bytes.empty()) return true;
    std::vector<std::byte> found(write.bytes.size());
    ring.fabric.invalidate(ring.entry.extent.address + write.offset, found.size());
    ring.fabric.fence();
    ring.fabric.load(ring.entry.extent.address + write.offset, found);
    return std::ranges::equal(found, write.bytes);
  };
  return party.head >= redo.bounds.head && tail_of(party.cargo) >= redo.bounds.tail &&
         std::ranges::all_of(redo.writes, is_there);
}

class PhaseFinder {
 public:
  PhaseFinder(std::span<const SalvagedParty> parties, Losses& losses) : parties_(parties), losses_(losses) {}

  // The deciders go first, since the others ask them.
  void run() const {
    for (const bool deciders : {true, false}) {
      for (const SalvagedParty& party : parties_) {
        const std::optional<Redo> redo = party.has_record ? std::nullopt : redo_of(party);
        if (redo && (redo->decider == 0) == deciders)
          deciders ? judge_decider(party, *redo) : judge_follower(party, *redo);
      }
    }
  }

 private:
  enum class Part : std::uint8_t { missing, prepared, done };

  // It is empty too if the domain has gone back to an extent that is too small for it.
  static std::optional<Redo> redo_of(const SalvagedParty& party) {
    std::optional<Redo> redo = redo_in_area(party.ring);
    const auto fits = [&](const Write& write) {
      return write.offset + write.bytes.size() <= party.ring.entry.extent.size;
    };
    return redo && std::ranges::all_of(redo->writes, fits) ? std::move(redo) : std::nullopt;
  }

  const SalvagedParty* find(DomainIndex index) const {
    const auto index_of = [](const SalvagedParty& party) { return party.ring.entry.index; };
    const auto found = std::ranges::lower_bound(parties_, index, {}, index_of);
    return found != parties_.end() && index_of(*found) == index ? &*found : nullptr;
  }

  // A transaction whose other parts are all prepared may not have been committed. But its writer cannot have
  // been told so, and it is whole if it is finished.
  void judge_decider(const SalvagedParty& decider, const Redo& redo) const {
    std::vector<Part> parts;
    for (const Promise& promise : redo.promises) parts.push_back(part_promised(decider, promise));
    const bool cut_short = std::ranges::count(parts, Part::prepared) != 0;
    if (std::ranges::count(parts, Part::missing) == 0) {
      if (cut_short || !is_applied(decider, redo)) finish(decider, redo, cut_short);
    } else if (std::ranges::count(parts, Part::done) != 0 || !is_last_change(decider.ring, redo)) {
      if (!is_applied(decider, redo)) name_half_done(decider);
    }
  }

  void judge_follower(const SalvagedParty& follower, const Redo& redo) const {
    const DomainEntry& entry = follower.ring.entry;
    const SalvagedParty* const decider = find(redo.decider);
    const auto decision =
        decider != nullptr && phase_of(decider->cargo) == Phase::redo ? redo_of(*decider) : std::nullopt;
    const auto is_its_promise = [&](const Promise& promise) {
      return promise.index == entry.index && promise.generation == entry.generation &&
             promise.kind == Promise::kRedo && promise.value == redo.epoch;
    };
    const bool committed = follower.delivered_redo == redo.epoch ||
                           (decision && std::ranges::any_of(decision->promises, is_its_promise));
    if (committed && !is_applied(follower, redo)) finish(follower, redo, /*cut_short=*/true);
  }

  Part part_promised(const SalvagedParty& decider, const Promise& promise) const {
    const SalvagedParty* const follower = find(promise.index);
    if (follower == nullptr || follower->ring.entry.generation != promise.generation) return Part::missing;
    const Ring& ring = follower->ring;
    const DomainIndex index = decider.ring.entry.index;
    if (promise.kind == Promise::kTail) {
      const auto last = row_before(
          ring, {promise.value - std::min(promise.value, ring.capacity()), promise.value}, promise.value);
      const auto header = last ? read_header(ring, *last) : std::nullopt;
      if (!header || header->decider != index) return Part::missing;
      return tail_of(follower->cargo) < promise.value ? Part::prepared : Part::done;
    }
    const std::optional<Redo> redo = redo_of(*follower);
    if (!redo || redo->epoch != promise.value || redo->decider != index) return Part::missing;
    if (phase_of(follower->cargo) == Phase::redo) return Part::prepared;
    if (is_applied(*follower, *redo)) return Part::done;
    // If the decider's redo has been applied, this one may be of the same hold's next transaction.
    return !follower->has_record && is_last_change(ring, *redo) &&
                   !is_applied(decider, redo_of(decider).value())
               ? Part::prepared
               : Part::missing;
  }

  // `cut_short` says that another domain shows that the writer never finished.
  void finish(const SalvagedParty& party, const Redo& redo, bool cut_short) const {
    const Ring& ring = party.ring;
    // A column's head and tail only grow, so a redo that is known to be committed can undo nothing there.
    if (!is_last_change(ring, redo) && (redo.decider == 0 || !redo.writes.empty())) {
      const Epoch latest = trace_holders(ring.fabric, ring.layout, ring.entry.index).latest;
      if (!cut_short || latest == 0 || latest > redo.epoch) return name_half_done(party);
      losses_.name(ring.entry.name,
                   "a transaction that a crash cut short is finished, though its record "
                   "cannot say whether a later owner has written those bytes");
    }
    party.cargo = with_phase(party.cargo, Phase::redo);
  }

  void name_half_done(const SalvagedParty& party) const {
    losses_.name(party.ring.entry.name, kHalfDone,
                 "its record was damaged, and it may have had a later owner");
  }

  const std::span<const SalvagedParty> parties_;
  Losses& losses_;
};

}  // namespace

void recover_lost_phases(std::span<const SalvagedParty> parties, Losses& losses) {
  PhaseFinder(parties, losses).run();
}

bool is_last_change(const Ring& ring, const Redo& redo) {
  const HolderTraces traces = trace_holders(ring.fabric, ring.layout, ring.entry.index);
  bool rewritten = true;
  is_intact([&] { rewritten = shows_rewrites(ring.read_head_line(), redo.epoch); });
  return traces.latest == redo.epoch && !traces.may_hide_later && !rewritten;
}

}  // namespace fablock::detail
