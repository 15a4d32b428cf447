#include "steward/settle.hpp"

#include "column/gaps.hpp"
#include "column/owner.hpp"
#include "steward/fates.hpp"
#include "table/guard_call.hpp"

namespace fablock {

using namespace detail;

namespace {

// Waits until no steward can change the run's fate, and gives what the office says of it.
RunVerdict await_verdict(LockTable& locks, const Token& token, const SentRun& sent) {
  const Member& member = locks.member();
  const OfficeSpace space =
      locks.office_spaces().on(member.fabric, member.layout.stripe_of(hold_in(token).domain));
  if (sent.sender >= member.layout.seats())
    fail(Errc::invalid_argument, "the token ", token.to_string(), " is not from this table");
  if (!space || sent.shard >= space.offices) return {RunVerdict::in_doubt};  // A restore has found less room.
  const OfficeMap map(member.layout, space, member.pool.costs(), sent.shard);
  for (;;) {
    const bool is_final = are_parcels_final(locks, map, {sent.sender, sent.parcel.life});
    const ParcelFates fates(member.fabric, map, sent.sender, is_final ? sent.parcel.life : 0);
    const RunVerdict verdict = fates.verdict(sent.parcel, sent.run);
    if (verdict.kind != RunVerdict::in_doubt || is_final || fates.is_decided(sent.parcel)) return verdict;
    pause_for_office(member, map, sent.sender);
  }
}

RunVerdict ask_office(const Domain& column, const Token& token, const SentRun& sent, Time deadline) {
  Peer& peer = Access::open(column)->peer();
  const std::shared_ptr<Tenure> tenure = peer.tenure(deadline);
  return peer.during(*tenure, [&] {
    const ScopedDeadline bounded(tenure->member->fabric, deadline);
    return await_verdict(tenure->locks, token, sent);
  });
}

// No is the answer only if every row since `floor` is still there.
std::optional<Position> find_run(const Owner& owner, Position floor, OfferName name) {
  const Ring& ring = owner.ring;
  const Bounds bounds = owner.bounds();
  bool saw_all = std::max(floor, ring.entry.origin) >= bounds.head;
  HeaderScan headers(ring, bounds.tail);
  for (Position at = std::max(floor, bounds.head); at < bounds.tail;) {
    const std::optional<FrameHeader> header = headers.at(at);
    if (header && header->offer == name) return at;
    saw_all &= !header || header->epoch != 0;  // Or else a restore has covered damage there.
    const std::optional<Position> next =
        header ? at + frame_lines(header->size) : end_of_gap(ring, bounds, at);
    if (!next) fail_no_row(ring, at);
    at = *next;
  }
  if (!saw_all) fail_dropped(ring);
  return std::nullopt;
}

std::optional<Position> locate_run(const Domain& column, const Token& token, const SentRun& sent,
                                   Time deadline) {
  const RunVerdict verdict = ask_office(column, token, sent, deadline);
  if (verdict.kind == RunVerdict::in_doubt) {
    const auto find = [&](const Owner& owner) {
      return find_run(owner, hold_in(token).position, run_name(sent.parcel, sent.run));
    };
    return search_as_owner(column, deadline, find).value();
  }
  return verdict.kind == RunVerdict::committed ? std::optional(verdict.position) : std::nullopt;
}

}  // namespace

bool detail::is_located_exactly(const Token& token) {
  if (const std::optional<SentRun> sent = sent_in(token)) return sent->lines_before != SentRun::kManyLines;
  return !offer_in(token).value_or(Offered{}).follows;
}

Result<std::optional<Position>> detail::locate_in(const Domain& column, const Token& token, Time deadline) {
  const std::optional<SentRun> sent = sent_in(token);
  if (!sent) return locate_by_hold(column, token, deadline);
  return attempt([&] {
    std::optional<Position> position = locate_run(column, token, *sent, deadline);
    if (position && is_located_exactly(token)) *position += sent->lines_before;
    return position;
  });
}

Result<std::optional<Position>> detail::locate(const Table& table, const Token& token, Deadline deadline) {
  Peer& peer = Access::peer(table);
  return peer.call([&] {
    const Time until = deadline.from(peer.platform().now());
    return locate_in(domain_of(peer, token, until), token, until).value();
  });
}

Result<Outcome> settle(const Table& table, const Token& token, Deadline deadline) {
  const Result<std::optional<Position>> position = locate(table, token, deadline);
  if (!position) return position.error();
  return position->has_value() ? Outcome::committed : Outcome::not_committed;
}

}  // namespace fablock
