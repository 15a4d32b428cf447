#include "lock/reach.hpp"

#include "fabric/order.hpp"
#include "fabric/silence_limit.hpp"
#include "membership/patience.hpp"
#include "platform/memory.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

// It is the last of the seat's door, and has the same place in the other stripes.
constexpr std::size_t kWordOfTheDoor = 7;
// A thread stays behind the gate only to queue one write.
constexpr std::chrono::milliseconds kLongestAtTheGate{100};

struct Scope {
  bool on = false;
};

bool& is_for_a_guard(Platform& platform) { return call_locals(platform).get<Scope>().on; }

Address line_of(const Layout& layout, std::uint32_t stripe, Seat seat) {
  return stripe * layout.stripe_bytes() + Layout::seat(seat).door();
}

std::uint64_t narrow_word(const Layout& layout, std::uint32_t stripe, SeatedLife who) {
  return CheckedWord(line_of(layout, stripe, who.seat), kWordOfTheDoor, 32, layout.salt()).encode(who.life);
}

bool has_several_servers(const Member& member) {
  return member.layout.geometry().stripes > 1 && member.pool.costs().network;
}

bool is_another_stripe_out(const Member& member, std::uint32_t stripe) {
  for (std::uint32_t other = 1; other < member.layout.geometry().stripes; ++other) {
    if (other != stripe && member.pool.silent_for(other, patience::kLostStripe)) return true;
  }
  return false;
}

bool is_revoked_on(Member& member, std::uint32_t stripe, SeatedLife who) {
  const UnlessSilent briefly(member.platform, member.fabric);
  Revocation newest;
  return attempt([&] {
           member.pool.read_revocations_on(stripe, who.seat, {&newest, 1});
         }) &&
         newest.life >= who.life;
}

}  // namespace

MayBeNarrow::MayBeNarrow(Platform& platform)
    : on_(is_for_a_guard(platform)), outer_(std::exchange(on_, true)) {}

// A keeper's command writes where it likes.
Reach::Reach(Member& member)
    : member_(member),
      words_(has_several_servers(member) && !member.runs_a_job ? member.layout.geometry().stripes : 0) {}

Reach::Declaration Reach::prepare(DomainIndex index) {
  const std::uint32_t stripe = member_.layout.stripe_of(index);
  const Passage passage = pass_gate(stripe);
  const bool may_be_narrow = index != kCatalogueIndex && is_for_a_guard(member_.platform);
  if (!may_be_narrow) return start_erasing(stripe);   // [wide-from-the-start]
  if (member_.engagements.on(stripe) != 1) return 0;  // [narrow-only-alone]
  {
    Word& word = words_[stripe];
    const std::lock_guard lock(mutex_);
    if (word.declared != 0 && !word.is_being_erased) return 0;
    word.declared = ++declarations_;
    word.is_being_erased = false;
    *narrow |= only_stripe(stripe);
  }
  write(stripe, narrow_word(member_.layout, stripe, {member_.seat, member_.life}));
  return 0;
}

void Reach::note_erased(std::uint32_t stripe, Declaration erased) {
  if (erased == 0) return;
  const std::lock_guard lock(mutex_);
  if (words_[stripe].declared != erased) return;
  words_[stripe].declared = 0;
  *narrow &= ~only_stripe(stripe);
}

void Reach::widen(Stripes stripes) {
  for (std::uint32_t stripe = 0; stripe < words_.size(); ++stripe) {
    if ((stripes & only_stripe(stripe)) != 0) unordered_if_it_fails(member_.fabric, [&] { erase(stripe); });
  }
}

void Reach::try_to_widen(Stripes stripes) {
  std::unique_lock lock(mutex_);
  for (std::uint32_t stripe = 0; stripe < words_.size(); ++stripe) {
    if (words_[stripe].is_being_erased) stripes &= ~only_stripe(stripe);
  }
  lock.unlock();
  const UnlessSilent briefly(member_.platform, member_.fabric);
  std::ignore = attempt_in_memory([&] { widen(stripes); });
}

void Reach::erase(std::uint32_t stripe) {
  Fabric& fabric = member_.fabric;
  fabric.fence();
  fabric.catch_up(line_of(member_.layout, stripe, member_.seat));
  Declaration erased = 0;
  {
    const Passage passage = pass_gate(stripe);
    erased = start_erasing(stripe);
  }
  if (erased != 0) fabric.complete();
  note_erased(stripe, erased);
}

Passage Reach::pass_gate(std::uint32_t stripe) {
  Platform& platform = member_.platform;
  Gate& gate = words_[stripe].gate;
  if (!gate.try_enter() && !gate.enter(platform, platform.now() + kLongestAtTheGate))
    fail(Errc::timeout, "another thread of this peer is held up at stripe ", stripe);
  return {gate, platform};
}

Reach::Declaration Reach::start_erasing(std::uint32_t stripe) {
  std::unique_lock lock(mutex_);
  const Declaration declared = words_[stripe].declared;
  words_[stripe].is_being_erased = true;
  lock.unlock();
  if (declared != 0) write(stripe, 0);
  return declared;
}

void Reach::write(std::uint32_t stripe, std::uint64_t word) {
  const Address address = line_of(member_.layout, stripe, member_.seat) + kWordOfTheDoor * sizeof word;
  const Post post{address, std::as_bytes(std::span(&word, 1))};
  member_.fabric.post_all({&post, 1});
  member_.fabric.fence();
}

bool has_ended_beside(Member& member, DomainIndex index, SeatedLife who) {
  const std::uint32_t stripe = member.layout.stripe_of(index);
  return is_another_stripe_out(member, stripe) && is_revoked_on(member, stripe, who);
}

bool has_ended_narrow(Member& member, DomainIndex index, SeatedLife who) {
  const std::uint32_t stripe = member.layout.stripe_of(index);
  if (!has_ended_beside(member, index, who)) return false;          // [revoked-here]
  if (stripe != 0 && !is_revoked_on(member, 0, who)) return false;  // [revoked-at-the-catalogue]
  const Line line = read_line(member.fabric, line_of(member.layout, stripe, who.seat));
  return line[kWordOfTheDoor] == narrow_word(member.layout, stripe, who);  // [only-narrow]
}

}  // namespace fablock::detail
