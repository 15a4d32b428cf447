#include "column/retention_lines.hpp"

#include <bit>

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

RetentionLines::Words words_of(const RetentionPolicy& policy) {
  return {policy.bytes, static_cast<std::uint64_t>(policy.age.count())};
}

}  // namespace

AddressRange RetentionLines::holds() const {
  constexpr std::uint64_t kShare = 8, kMostLines = 64;
  const std::uint64_t lines = std::clamp<std::uint64_t>(part_.size / kLineBytes / kShare, 1, kMostLines);
  return {part_.address + part_.size - lines * kLineBytes, part_.address + part_.size};
}

RetentionLines::Note RetentionLines::seal(Address address, const Words& words) const {
  const std::array covered{words[0], words[1], words[2], address};
  return {words, hash(std::span(covered), seed_)};
}

std::optional<RetentionLines::Words> RetentionLines::unseal(Address address, const Note& note) const {
  if (note != seal(address, note.words)) return std::nullopt;  // [note-checksum]
  return note.words;
}

std::optional<RetentionPolicy> RetentionLines::decode_policy(const Line& line) const {
  Address address = policy();
  for (const Note& copy : std::bit_cast<NoteLine>(line)) {
    if (const auto words = unseal(std::exchange(address, address + sizeof copy), copy))
      return RetentionPolicy{(*words)[0], Micros((*words)[1])};
  }
  return std::nullopt;
}

Line RetentionLines::encode_policy(const RetentionPolicy& wanted) const {
  return std::bit_cast<Line>(
      NoteLine{seal(policy(), words_of(wanted)), seal(policy() + sizeof(Note), words_of(wanted))});
}

// The second goes first, unless it is the only one that is intact.
void RetentionLines::write_policy(Fabric& fabric, const RetentionPolicy& wanted) const {
  std::array copies{policy() + sizeof(Note), policy()};
  if (!unseal(policy(), read_notes(fabric, {policy(), expiry()}).front())) std::swap(copies[0], copies[1]);
  for (const Address copy : copies) {
    post_note(fabric, copy, seal(copy, words_of(wanted)));
    fabric.fence();
  }
}

Line RetentionLines::encode_expiry(Position before, Micros age) const {
  return std::bit_cast<Line>(NoteLine{seal(expiry(), {before, static_cast<std::uint64_t>(age.count())})});
}

Position RetentionLines::decode_expiry(const Line& line, Micros age) const {
  const std::optional<Words> words = unseal(expiry(), std::bit_cast<NoteLine>(line).front());
  if (!words) return 0;
  if (Micros((*words)[1]) != age) return 0;  // [expiry-of-this-policy]
  return (*words)[0];
}

std::vector<RetentionLines::Note> read_notes(Fabric& fabric, AddressRange range) {
  std::vector<RetentionLines::Note> notes((range.end - range.begin) / sizeof(RetentionLines::Note));
  const Copy copy{range.begin, std::as_writable_bytes(std::span(notes))};
  fabric.read_in_order(std::array{Copies(&copy, 1)});
  return notes;
}

void post_note(Fabric& fabric, Address address, const RetentionLines::Note& note) {
  fabric.post_all(std::array{Post{address, std::as_bytes(std::span(&note, 1))}});
}

std::optional<RetentionLines> retention_lines(const Ring& ring) {
  const Result<Annex> annex =
      attempt([&] { return ring.read_head_line().has_annex ? annex_of(ring) : Annex{}; });
  if (annex.is(Errc::corrupt) || !*annex) return std::nullopt;
  return RetentionLines(ring.layout, ring.entry, *annex);
}

std::optional<RetentionPolicy> read_policy(Fabric& fabric, const std::optional<RetentionLines>& lines) {
  return lines ? lines->decode_policy(read_line(fabric, lines->policy())) : std::nullopt;
}

}  // namespace fablock::detail
