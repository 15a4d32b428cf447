// Finishing the erasures that ended lives and calls have left. Nothing records whose an erasure is, so this
// looks at all domains.
#include "catalogue/truncation.hpp"
#include "column/chore_hold.hpp"
#include "column/redo.hpp"
#include "packed/drops.hpp"
#include "packed/packer.hpp"

namespace fablock::detail {
namespace {

constexpr DomainIndex kDomainsAtOnce = 256;

void request_signs(const Ring& ring) {
  if (ring.entry.dataset) return request_heads(ring);
  request_line(ring.fabric, head_line(ring.layout, ring.entry.index));
  request_line(ring.fabric, delivery_line(ring.layout, ring.entry.index));
  request_line(ring.fabric, ring.layout.domain(ring.entry.index).record());
}

// The repair finishes that transaction, or drops it if it was not committed.
bool has_redo_that_drops(const Ring& ring, Position head) {
  Cell record(ring.layout.domain(ring.entry.index).record(), ring.layout.salt());
  if (phase_of(unpack<Record>(record.load(ring.fabric)).cargo) != Phase::redo) return false;
  const std::optional<Redo> redo = standing_redo(ring);
  return redo && redo->bounds.head > head;
}

// A dataset that is still being made has no heads, which passes for damage.
bool has_leftovers(const Ring& ring) {
  if (ring.entry.dataset) return has_unfinished_drop(ring, load_heads(ring));
  const HeadLine line = decode_head_line(ring.layout, ring.entry,
                                         load_line(ring.fabric, head_line(ring.layout, ring.entry.index)));
  if (line.erasing && !settles_tokens(ring, {line.head, std::max(line.head, tail_of(ring.read_cargo()))}))
    return true;
  const Line deliveries = load_line(ring.fabric, delivery_line(ring.layout, ring.entry.index));
  return delivered_head(ring.fabric, ring.layout, ring.entry, deliveries) > line.head ||
         has_redo_that_drops(ring, line.head);
}

// What is wrong with one domain is for its own users to hear of.
template <class Body>
bool unless_at_fault(Body&& body) {
  const Result<bool> result = attempt(body);
  const bool at_fault = result.is(Errc::corrupt) || result.is(Errc::deleted) || result.is(Errc::exhausted) ||
                        result.is(Errc::invalid_argument) || result.is(Errc::no_space);
  return !at_fault && *result;
}

// The process's other tasks share this thread.
void take_breath(Platform& platform) {
  platform.yield();
  if (platform.expired(kFarOff)) fail(Errc::timeout, "the search for dropped rows was interrupted");
}

std::vector<DomainEntry> find_leftovers(Member& member, const std::function<void()>& progressed) {
  std::vector<DomainEntry> found;
  const DomainIndex end = highest_index(member.fabric, member.layout) + 1;
  for (DomainIndex first = 1; first < end; first += kDomainsAtOnce) {
    std::vector<DomainEntry> entries;
    std::vector<std::string> faults;
    list_batch(member.fabric, member.layout, first, std::min(first + kDomainsAtOnce, end), entries, &faults);
    const auto ring_of = [&](const DomainEntry& entry) {
      return Ring{member.fabric, member.layout, entry, &member.pool};
    };
    for (const DomainEntry& entry : entries) request_signs(ring_of(entry));
    member.fabric.fence();
    for (const DomainEntry& entry : entries) {
      if (unless_at_fault([&] { return has_leftovers(ring_of(entry)); })) found.push_back(entry);
    }
    progressed();
    take_breath(member.platform);
  }
  return found;
}

// True if somebody's hold has kept it from that.
bool is_held_up(Peer& peer, const std::shared_ptr<Tenure>& tenure, const DomainEntry& entry) {
  return !hold_for_chore(peer, tenure, entry, peer.platform().now() + Holding::kChoresPatience,
                         [&](Holding& holding) {
                           peer.platform().mark("chore.inherited", entry.index);
                           entry.dataset ? Packer().finish_drop(holding) : Owner(holding).resume_erasure();
                         });
}

}  // namespace

void erase_leftovers(Peer& peer, const std::shared_ptr<Tenure>& tenure,
                     const std::function<void()>& progressed) {
  Member& member = *tenure->member;
  const ScopedDeadline until_interrupted(member.fabric, kFarOff);
  for (std::vector<DomainEntry> left = find_leftovers(member, progressed); !left.empty();) {
    std::erase_if(left, [&](const DomainEntry& entry) {
      take_breath(member.platform);
      const bool held_up = unless_at_fault([&] { return is_held_up(peer, tenure, entry); });
      if (!held_up) progressed();
      return !held_up;
    });
  }
}

}  // namespace fablock::detail
