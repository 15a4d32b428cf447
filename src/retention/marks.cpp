#include "retention/marks.hpp"

namespace fablock::detail {
namespace {

using Note = RetentionLines::Note;

constexpr std::uint64_t kFirstReadBytes = 1024;
// A table takes new slots, or is thinned, until so many are free: a share of those in use, or else the least.
constexpr std::size_t kShareKeptFree = 8, kLeastFree = 32;

// What a mark's checksum covers besides its words.
std::uint64_t place_of(const RegionClock& clock, Address address) {
  return address + (clock.name() << 32);  // [marks-of-this-clock]
}

// Never the first, by which the next rows expire, nor the last, nor two side by side.
std::vector<MarkSlot> least_useful(std::span<const TimeMark> marks, std::size_t count,
                                   const RegionTime& now) {
  std::vector<std::pair<double, std::size_t>> losses;
  for (std::size_t i = 1; i + 1 < marks.size(); ++i) {
    const std::chrono::duration<double> gap = marks[i + 1].time.proven - marks[i - 1].time.proven;
    losses.emplace_back(gap / std::max(now.proven - marks[i].time.proven, Micros(1)), i);
  }
  std::ranges::sort(losses);
  std::vector<bool> gone(marks.size());
  std::vector<MarkSlot> slots;
  for (const auto& [loss, i] : losses) {
    if (slots.size() == count) break;
    gone[i] = !gone[i - 1] && !gone[i + 1];
    if (gone[i]) slots.push_back(marks[i].slot);
  }
  return slots;
}

}  // namespace

Address address_of(const RetentionLines& lines, MarkSlot slot) {
  return lines.marks().begin + slot * sizeof(Note);
}

void post_mark(Fabric& fabric, const RetentionLines& lines, const RegionClock& clock, const TimeMark& mark) {
  const Address address = address_of(lines, mark.slot);
  post_note(fabric, address,
            lines.seal(place_of(clock, address),
                       {mark.position, static_cast<std::uint64_t>(mark.time.proven.count()),
                        static_cast<std::uint64_t>(mark.time.likely.count())}));
}

TimeMarks::TimeMarks(Fabric& fabric, const RetentionLines& lines, const RegionClock& clock)
    : capacity_((lines.marks().end - lines.marks().begin) / sizeof(Note)) {
  while (used_ < capacity_) {
    const Address from = address_of(lines, used_);
    const Address to = std::min(from + std::max(kFirstReadBytes, used_ * sizeof(Note)), lines.marks().end);
    const auto notes = attempt([&] { return read_notes(fabric, {from, to}); });
    if (notes.is(Errc::no_space)) break;  // A full disk may refuse to read a page that was never written.
    const auto blank = std::ranges::find(*notes, Note{});
    for (const Note& note : std::span(notes->begin(), blank)) {
      const auto slot = static_cast<MarkSlot>(used_++);
      const auto words = lines.unseal(place_of(clock, address_of(lines, slot)), note);
      if (words) {
        marks_.push_back({(*words)[0], {Micros((*words)[1]), Micros((*words)[2])}, slot});
      } else {
        unreadable_.push_back(slot);
      }
    }
    if (blank != notes->end()) break;
  }
  std::ranges::sort(marks_, {},
                    [](const TimeMark& mark) { return std::pair(mark.position, mark.time.proven); });
}

Position TimeMarks::committed_by(Micros RegionTime::*scale, Micros time) const {
  const auto last = std::find_if(marks_.rbegin(), marks_.rend(),
                                 [&](const TimeMark& mark) { return mark.time.*scale <= time; });
  return last == marks_.rend() ? 0 : last->position;
}

std::vector<MarkSlot> TimeMarks::free_slots(Position head, const RegionTime& now) const {
  std::vector<MarkSlot> slots = unreadable_;
  const auto first_kept = std::ranges::upper_bound(marks_, head, {}, &TimeMark::position);
  for (const TimeMark& dropped : std::span(marks_.begin(), first_kept)) slots.push_back(dropped.slot);
  const std::size_t share = used_ / kShareKeptFree + 1;
  for (std::size_t next = used_; next < capacity_ && slots.size() < std::max(share, kLeastFree); ++next)
    slots.push_back(next);
  if (slots.size() < share) {
    std::ranges::copy(least_useful({first_kept, marks_.end()}, share - slots.size(), now),
                      std::back_inserter(slots));
  }
  std::ranges::reverse(slots);
  return slots;
}

}  // namespace fablock::detail
