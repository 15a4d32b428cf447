#include "membership/lineage.hpp"

#include "fabric/job_line.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {
namespace {

// The word has a life in its high half. Its low half is this mark, above the keys of one or two locks.
constexpr std::uint32_t kMark = 0xA5U << 24;
constexpr unsigned kKeyBits = 12;
constexpr std::uint32_t kKeyMask = (1U << kKeyBits) - 1;

// Never 0. Two locks that share a key only wait for each other's dead commands.
std::uint32_t key_of(std::uint64_t domain) { return static_cast<std::uint32_t>(domain % kKeyMask + 1); }

std::optional<Lineage> decode(const Line& line, Seat seat, const SeatState& state) {
  const std::uint64_t word = JobLine::lineage_in(line);
  const auto life = static_cast<Life>(word >> 32);
  const auto low = static_cast<std::uint32_t>(word);
  if (low >> 2 * kKeyBits != kMark >> 2 * kKeyBits || life <= state.swept ||
      life > std::max(state.life, state.revoked))
    return std::nullopt;
  Lineage lineage{seat, state, life, {low & kKeyMask, low >> kKeyBits & kKeyMask}};
  lineage.keys.erase(0);
  return lineage;
}

}  // namespace

bool Lineage::may_be_under(DomainIndex domain) const { return keys.empty() || keys.contains(key_of(domain)); }

void post_lineage(const Member& member) {
  std::vector<JobLock> locks = member.job_locks;
  std::erase_if(locks, [&](const JobLock& lock) { return !may_be_of_table(lock, member.layout.salt()); });
  if (locks.empty() || member.runs_a_job) return;  // A keeper sends no rows.
  const Life swept = read_swept(member.fabric, member.layout, {&member.seat, 1}).front().value_or(0);
  const JobLine line(member.layout.salt(), member.seat, member.life);
  const std::optional<Lineage> earlier =
      decode(read_line(member.fabric, line.address()), member.seat, {.life = member.life, .swept = swept});
  std::set<std::uint32_t> keys = earlier ? earlier->keys : std::set<std::uint32_t>();
  for (const JobLock& lock : locks) keys.insert(key_of(lock.domain));
  const bool too_many = keys.size() > 2 || (earlier && earlier->keys.empty());
  const std::uint32_t named = too_many ? 0 : *keys.begin() << kKeyBits | *keys.rbegin();
  line.post_lineage(member.fabric, std::uint64_t{member.life} << 32 | kMark | named);
}

std::vector<Lineage> read_lineages(Fabric& fabric, std::span<const SeatState> seats) {
  std::vector<Seat> present;
  for (Seat seat = 0; seat < seats.size(); ++seat) {
    if (seats[seat].present()) present.push_back(seat);
  }
  for (const Seat seat : present) request_line(fabric, Layout::seat(seat).claim());
  fabric.fence();
  std::vector<Lineage> found;
  for (const Seat seat : present) {
    if (const auto lineage = decode(load_line(fabric, Layout::seat(seat).claim()), seat, seats[seat]))
      found.push_back(*lineage);
  }
  return found;
}

}  // namespace fablock::detail
