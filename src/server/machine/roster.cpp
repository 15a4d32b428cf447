#include "server/machine/roster.hpp"

#include "platform/hash.hpp"
#include "server/io/stripe_file.hpp"

namespace fablock::detail::server::machine {
namespace {

// Saves use the two slots in turn.
constexpr std::size_t kSlotBytes = kRosterBytes / 2;

struct Head {
  std::uint64_t checksum;  // Of the body, with the region's id for its seed.
  std::uint64_t body_bytes;
};

std::uint64_t slot_at(const Label& label, std::uint64_t saves) {
  return roster_at(label) + saves % 2 * kSlotBytes;
}

std::optional<Roster> load_slot(FileDisk& disk, const Label& label, unsigned slot) {
  Head head{};
  disk.read(slot_at(label, slot), std::as_writable_bytes(std::span(&head, 1)));
  if (head.body_bytes == 0 || head.body_bytes > kSlotBytes - sizeof head) return std::nullopt;
  Bytes body(head.body_bytes);
  disk.read(slot_at(label, slot) + sizeof head, body);
  if (hash(std::span(body), label.id) != head.checksum) return std::nullopt;

  word::Reader reader(body);
  Roster roster;
  roster.saves = reader.take<std::uint64_t>();
  roster.left = reader.take<std::uint64_t>();
  roster.unerased = reader.take<std::uint64_t>();
  roster.atlas = Atlas::take(reader);
  while (!reader.rest().empty()) {
    const Assignment one{Holding::take(reader), take_three(reader)};
    roster.held[one.holding.stripe] = one;
  }
  return roster;
}

}  // namespace

std::optional<Roster> Roster::load(const Medium& file, const Label& label) {
  if (file.size() < roster_at(label) + kRosterBytes) return std::nullopt;
  FileDisk disk(file);
  std::optional<Roster> first = load_slot(disk, label, 0), second = load_slot(disk, label, 1);
  return !first || (second && second->saves > first->saves) ? std::move(second) : std::move(first);
}

void Roster::save(Disk& disk, const Label& label) {
  Bytes body = word::message(saves + 1, std::uint64_t{left.to_ullong()}, std::uint64_t{unerased.to_ullong()});
  atlas.put(body);
  for (const auto& [stripe, one] : held) {
    one.holding.put(body);
    put_three(body, one.addresses);
  }
  Bytes slot = word::message(Head{hash(std::span(body), label.id), body.size()});
  word::put_bytes(slot, body);
  if (slot.size() > kSlotBytes) fail(Errc::no_space, "the list of machines is too long to be kept");
  disk.write_through(slot_at(label, saves + 1), slot);
  ++saves;
}

}  // namespace fablock::detail::server::machine
