#include "lock/park.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

// A holder's own commits are no news.
bool has_moved_on(Cell cell, const Line& line, const Record& record) {
  const Result<std::optional<Bits>> bits = attempt([&] { return cell.look_at(line); });
  if (!bits || !*bits) return true;
  auto seen = unpack<Record>(**bits);
  seen.cargo = record.cargo;
  return seen != record;
}

}  // namespace

void park(Member& member, DomainIndex index, const Record& record, std::uint32_t ticket, Time until) {
  struct Parked {
    Member& member;
    ~Parked() { --member.parked; }
  };
  ++member.parked;
  const Parked parked{member};
  Platform& platform = member.platform;
  Signal& news = member.roster.changed;
  const Address address = member.layout.domain(index).record();
  const Cell cell(address, member.layout.salt());
  const auto check = [&](const Line& line) { return has_moved_on(cell, line, record); };
  if (!member.pool.costs().network || member.layout.stripe_of(index) == 0) {
    const Lookout::Post post(member.lookout, address, check);
    if (post.manned()) return news.wait(ticket, until);
  }
  const Duration between_reads = std::clamp<Duration>(member.lease / 20, 20ms, 60ms);
  do {
    news.wait(ticket, std::min(until, platform.now() + between_reads));
  } while (news.ticket() == ticket && !platform.expired(until) &&
           !has_moved_on(cell, read_line(member.fabric, address), record));
}

}  // namespace fablock::detail
