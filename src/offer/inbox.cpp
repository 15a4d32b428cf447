#include "offer/inbox.hpp"

#include "offer/ruling.hpp"

namespace fablock::detail {
namespace {

WordTable ruled_verdicts(Fabric& fabric, const MailboxMap& map, Seat holder) {
  rule_slots(fabric, map, holder);
  return {fabric, map.verdicts(holder), map.verdict_words(), map.granule()};
}

}  // namespace

Inbox::Inbox(Member& member, const MailboxMap& map)
    : member_(member),
      map_(map),
      farewells_(fabric_, map, map.farewells(member.seat), 0),
      verdicts_(ruled_verdicts(fabric_, map, member.seat)),
      senders_(map.seats()),
      heads_(std::size_t{map.seats()} * map.granule() / kWordBytes) {}

void Inbox::post_open(bool open) {
  open_ = open;
  farewells_.set(member_.seat, open ? member_.life : 0);
  farewells_.post();
}

void Inbox::request_heads() const {
  fabric_.invalidate(map_.head(member_.seat, 0), std::span(heads_).size_bytes());
}

bool Inbox::load_heads() {
  fabric_.load(map_.head(member_.seat, 0), std::as_writable_bytes(std::span(heads_)));
  for (Seat seat = 0; seat < map_.seats(); ++seat) {
    const std::uint64_t word = heads_[seat * map_.granule() / kWordBytes];
    Sender& sender = senders_[seat];
    if (std::exchange(sender.head_word, word) == word && !sender.lost) continue;
    const std::optional<Head> head = Head::decode(map_, map_.head(member_.seat, seat), word);
    if (head && head->base != head->end) fetches_.push_back(plan(seat, *head));
    sender.lost = false;
  }
  return !fetches_.empty();
}

Inbox::Fetch Inbox::plan(Seat seat, const Head& head) {
  const Sender& sender = senders_[seat];
  const auto next = static_cast<std::uint16_t>(sender.next_number);
  const auto taken = static_cast<std::uint16_t>(next - head.base_number);
  const std::uint32_t whole = distance(head.base, head.end);
  const std::uint32_t rest = distance(sender.cursor, head.end);
  if (sender.life != 0 && !sender.lost && taken != 0 && taken < map_.window() && rest != 0 && rest < whole) {
    return {seat, sender.cursor, rest, next, true};
  }
  return {seat, head.base, whole, head.base_number, false};
}

void Inbox::request_parcels() const {
  for (const Fetch& fetch : fetches_) {
    map_.for_each_piece(
        map_.ring(member_.seat, fetch.sender), fetch.from, fetch.size,
        [&](Address address, std::size_t, std::size_t size) { fabric_.invalidate(address, size); });
  }
}

std::span<const Parcel> Inbox::load_parcels() {
  parcels_.clear();
  std::size_t total = 0;
  for (const Fetch& fetch : fetches_) total += fetch.size;
  if (fetched_.size() < total) fetched_.resize(total);
  std::span<std::byte> left = fetched_;
  for (const Fetch& fetch : fetches_) {
    map_.for_each_piece(map_.ring(member_.seat, fetch.sender), fetch.from, fetch.size,
                        [&](Address address, std::size_t offset, std::size_t size) {
                          fabric_.load(address, left.subspan(offset, size));
                        });
    // From the base, a bad parcel is damaged or was overwritten. The sender finds another way for the first,
    // and writes a new head after the second.
    if (!unpack(fetch, left.first(fetch.size))) {
      member_.platform.mark("offer.bad_parcel", fetch.sender);
      senders_[fetch.sender].lost = fetch.at_cursor;
    }
    left = left.subspan(fetch.size);
  }
  fetches_.clear();
  return parcels_;
}

bool Inbox::unpack(const Fetch& fetch, std::span<const std::byte> bytes) {
  Sender& sender = senders_[fetch.sender];
  std::uint32_t offset = fetch.from;
  for (std::uint16_t number = fetch.number; !bytes.empty(); ++number) {
    ParcelHeader header;
    if (bytes.size() < sizeof header) return false;
    std::memcpy(&header, bytes.data(), sizeof header);
    const std::size_t size = parcel_bytes(map_, header.row_bytes);
    if (size > bytes.size() || static_cast<std::uint16_t>(header.number) != number) return false;
    const auto parcel = bytes.first(sizeof header + header.row_bytes);
    if (header.checksum != parcel_checksum(map_, map_.ring(member_.seat, fetch.sender), parcel)) return false;
    // A new life's parcels are taken from its base, or one could be missed.
    if (header.life < sender.life ||
        (header.life != sender.life && (fetch.at_cursor || offset != fetch.from))) {
      return false;
    }
    bytes = bytes.subspan(size);
    offset = (offset + size) % map_.ring_bytes();
    if (header.life == sender.life && static_cast<std::int32_t>(header.number - sender.next_number) < 0)
      continue;
    sender.life = header.life;
    sender.next_number = header.number + 1;
    sender.cursor = offset;
    if (header.life > sender.farewell)
      parcels_.push_back({fetch.sender, header, parcel.subspan(sizeof header)});
  }
  return true;
}

void Inbox::intend(const Parcel& parcel, std::uint64_t position) {
  const std::size_t index = map_.verdict_index(parcel.sender, parcel.header.number);
  verdicts_.set(index + 1, encode_pledge(parcel.header.checksum, verdicts_.get(index)));
  verdicts_.set(index, encode_intent(parcel.header.checksum, position));
  seals_.emplace_back(index + 1, encode_seal(parcel.header.checksum));
}

void Inbox::post_seals() {
  for (const auto& [index, word] : seals_) verdicts_.set(index, word);
  seals_.clear();
  verdicts_.post();
}

void Inbox::post_farewells() {
  lives_bid_farewell_ = 0;
  for (Seat seat = 0; seat < map_.seats(); ++seat) {
    const Life revoked = member_.roster.state(seat).revoked;
    lives_bid_farewell_ += revoked;
    const bool news = std::exchange(senders_[seat].farewell, revoked) != revoked;
    if (news && seat != member_.seat) farewells_.set(seat, revoked);
  }
  farewells_.post();
}

}  // namespace fablock::detail
