#include "lock/office/term_lines.hpp"

#include "fabric/access.hpp"
#include "lock/office/journal.hpp"
#include "lock/office/sender_lines.hpp"
#include "platform/hash.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

enum TermWord { kOpen, kId, kNumber, kHolder, kRank, kTakesFencedRows, kShards, kChecksum };
enum HeartbeatWord { kLife, kCount, kLease, kGrace };

std::uint64_t checksum(const OfficeMap& map, const Line& line) {
  return hash(std::span(line).first(kChecksum), map.salt() + map.term());
}

CheckedWord word_of(const OfficeMap& map, Address line, std::size_t word = 0) {
  return {line, word, 32, map.salt()};
}

}  // namespace

std::string_view name(Rank rank) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"passer-by", "sender", "standalone", "beside the leader"});
  return kNames.at(static_cast<std::size_t>(rank));
}

void post_term(Fabric& fabric, const OfficeMap& map, const TermLine& term) {
  Line line;
  line[kOpen] = term.open ? 1 : 0;
  line[kId] = term.id;
  line[kNumber] = term.number;
  line[kHolder] = term.holder.seat | std::uint64_t{term.holder.life} << 32;
  line[kRank] = static_cast<std::uint64_t>(term.rank);
  line[kTakesFencedRows] = term.takes_fenced_rows ? 1 : 0;
  line[kShards] = term.shards;
  line[kChecksum] = checksum(map, line);
  post_line(fabric, map.term(), line);
}

TermLine decode_term(const OfficeMap& map, const Line& line) {
  if (line[kChecksum] != checksum(map, line) || line[kRank] > static_cast<std::uint64_t>(Rank::beside_leader))
    return {.open = true};
  return {.open = line[kOpen] != 0,
          .id = line[kId],
          .number = line[kNumber],
          .holder = {static_cast<Seat>(line[kHolder]), static_cast<Life>(line[kHolder] >> 32)},
          .rank = static_cast<Rank>(line[kRank]),
          .takes_fenced_rows = line[kTakesFencedRows] != 0,
          .shards = static_cast<std::uint32_t>(line[kShards])};
}

TermLine load_term(Fabric& fabric, const OfficeMap& map) {
  return decode_term(map, load_line(fabric, map.term()));
}

Address flag_line(const OfficeMap& map, Seat seat) { return map.flag(std::min(seat, map.seats())); }

// All eight words say the same, so that no damage short of the whole line's matters.
void post_flag(Fabric& fabric, const OfficeMap& map, Seat seat, Life life) {
  Line line;
  line.fill(word_of(map, flag_line(map, seat)).encode(life));
  post_line(fabric, flag_line(map, seat), line);
}

std::optional<Life> load_flag(Fabric& fabric, const OfficeMap& map, Seat seat) {
  const CheckedWord checked = word_of(map, flag_line(map, seat));
  std::optional<Life> newest;
  for (const std::uint64_t word : load_line(fabric, flag_line(map, seat))) {
    if (const std::optional<std::uint64_t> life = checked.get({word}))
      newest = std::max(newest.value_or(0), static_cast<Life>(*life));
  }
  return newest;
}

Line encode_heartbeat(const OfficeMap& map, const Beat& beat) {
  Line line{};
  word_of(map, map.heartbeat(), kLife).put(line, beat.life);
  word_of(map, map.heartbeat(), kCount).put(line, beat.count);
  word_of(map, map.heartbeat(), kLease).put(line, beat.lease.count());
  word_of(map, map.heartbeat(), kGrace).put(line, beat.grace.count());
  return line;
}

Beat decode_heartbeat(const OfficeMap& map, const Line& line) {
  const auto get = [&](HeartbeatWord word) {
    return static_cast<std::uint32_t>(word_of(map, map.heartbeat(), word).get(line).value_or(0));
  };
  return {.life = get(kLife),
          .count = get(kCount),
          .lease = std::chrono::milliseconds(get(kLease)),
          .grace = std::chrono::milliseconds(get(kGrace))};
}

void post_new_office_lock(Fabric& fabric, const OfficeMap& map) {
  post_term(fabric, map, {});
  for (Seat seat = 0; seat <= map.seats(); ++seat) post_flag(fabric, map, seat, 0);
  post_new_cursors(fabric, map);
  post_new_journal(fabric, map);
  post_new_sender_lines(fabric, map);
}

}  // namespace fablock::detail
