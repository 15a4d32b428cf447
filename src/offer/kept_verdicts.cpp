#include "offer/kept_verdicts.hpp"

#include <algorithm>
#include <bit>

#include "fabric/access.hpp"
#include "offer/life_table.hpp"
#include "offer/ruling.hpp"
#include "offer/word_table.hpp"
#include "platform/hash.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kCountMask = low_bits(Trail::kCountBits);

struct KeptLine {
  std::array<VerdictWords, 3> verdicts{};
  std::uint64_t number = 0;
  std::uint64_t checksum = 0;
};

class Log {
 public:
  Log(const MailboxMap& map, Seat seat)
      : salt_(map.salt()), start_(map.ring(seat, seat)), capacity_(map.ring_bytes() / kLineBytes - 1) {}

  std::uint64_t capacity() const { return capacity_; }

  std::optional<std::uint64_t> read_count(Fabric& fabric) const {
    return count_word().get(read_line(fabric, start_));
  }
  void request(Fabric& fabric, std::uint64_t number) const { request_line(fabric, address(number)); }
  std::optional<KeptLine> load(Fabric& fabric, std::uint64_t number) const {
    const auto line = std::bit_cast<KeptLine>(load_line(fabric, address(number)));
    return line.number == (number & kCountMask) && line.checksum == checksum(line) ? std::optional(line)
                                                                                   : std::nullopt;
  }

 private:
  CheckedWord count_word() const { return {start_, 0, Trail::kCountBits, salt_}; }
  Address address(std::uint64_t number) const {
    return start_ + (1 + (number & kCountMask) % capacity_) * kLineBytes;
  }
  std::uint64_t checksum(const KeptLine& line) const {
    return hash(std::as_bytes(std::span(&line, 1)).first(offsetof(KeptLine, checksum)), salt_ + start_);
  }

  std::uint64_t salt_;
  Address start_;
  std::uint64_t capacity_;
};

// One mailbox's, in the order of their slots.
struct Slots {
  Slots(const MailboxMap& map, Seat holder, Seat sender, bool ruled)
      : address(map.verdicts(holder) + map.verdict_index(sender, 0) * kWordBytes),
        verdicts(map.window()),
        ruled(ruled) {}

  void request(Fabric& fabric) const { fabric.invalidate(address, std::span(verdicts).size_bytes()); }
  void load(Fabric& fabric) { fabric.load(address, std::as_writable_bytes(std::span(verdicts))); }
  // False if that verdict has been wiped out.
  bool add(std::size_t slot, std::vector<VerdictWords>& into) const {
    const VerdictWords& words = verdicts[slot % verdicts.size()];
    if (words != VerdictWords{} && words != no_verdict()) into.push_back(words);
    return !ruled || !has_blank(words);
  }

  Address address;
  std::vector<VerdictWords> verdicts;
  bool ruled;
};

// False if one is missing. A seat rules its slots before anybody opens a mailbox to it.
bool add_slots(Fabric& fabric, const MailboxMap& map, Seat sender, std::vector<VerdictWords>& into) {
  const std::optional<std::vector<bool>> opened = read_ever_set(fabric, map, map.openings(sender));
  for (Seat holder = 0; holder < map.seats(); ++holder) request_ruling(fabric, map, holder);
  fabric.fence();
  std::vector<Slots> mailboxes;
  for (const MailboxMap& each : {map, map.of_other_back_end()}) {
    for (Seat holder = 0; holder < map.seats(); ++holder)
      mailboxes.emplace_back(each, holder, sender, load_ruling(fabric, each, holder));
  }
  for (const Slots& slots : mailboxes) slots.request(fabric);
  fabric.fence();
  bool whole = opened && std::ranges::any_of(mailboxes, &Slots::ruled);
  for (Seat holder = 0; opened && holder < map.seats(); ++holder)
    whole &= !(*opened)[holder] || mailboxes[holder].ruled;
  for (Slots& slots : mailboxes) {
    slots.load(fabric);
    for (std::size_t slot = 0; slot < slots.verdicts.size(); ++slot) whole &= slots.add(slot, into);
  }
  return whole;
}

// False unless it has found all that were kept since the trail's count.
bool add_kept(Fabric& fabric, const MailboxMap& map, const Trail& trail, std::vector<VerdictWords>& into) {
  const Log log(map, trail.sender);
  const std::optional<std::uint64_t> count = log.read_count(fabric);
  if (!count) return false;
  const std::uint64_t since = (*count - trail.count) & kCountMask;
  const std::uint64_t lines = std::min(since, log.capacity());
  for (std::uint64_t back = lines; back != 0; --back) log.request(fabric, *count - back);
  fabric.fence();
  std::uint64_t found = 0;
  for (std::uint64_t back = lines; back != 0; --back) {
    const std::optional<KeptLine> line = log.load(fabric, *count - back);
    if (!line) continue;
    into.insert(into.end(), line->verdicts.begin(), line->verdicts.end());
    ++found;
  }
  return found == since;
}

}  // namespace

// A verdict reached the log before it left its slot. Among so many, a word may pass its check by chance, but
// hardly with a position that is in range too.
Verdict find_verdict(Fabric& fabric, const MailboxMap& map, const Trail& trail, OfferName name,
                     std::uint64_t floor, std::uint64_t end) {
  std::vector<VerdictWords> verdicts;
  bool whole = add_slots(fabric, map, trail.sender, verdicts);
  whole &= add_kept(fabric, map, trail, verdicts);
  std::erase(verdicts, VerdictWords{});
  std::optional<Verdict> best;
  for (const VerdictWords& words : verdicts) {
    const Verdict verdict = decode_verdict(name, floor, words).value_or(Verdict{});
    whole &= verdict.kind != Verdict::unreadable && shows_its_parcel(words);
    const bool better = verdict.kind == Verdict::sealed || (verdict.kind == Verdict::intended && !best);
    if (better && verdict.position < end) best = verdict;
  }
  return best.value_or(Verdict{whole ? Verdict::untouched : Verdict::unreadable});
}

}  // namespace fablock::detail
