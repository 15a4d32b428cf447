// The public calls of a column. A dataset makes the first two through its log.
#include "column/scan.hpp"
#include "column/unlocked.hpp"
#include "membership/seats.hpp"
#include "retention/retention.hpp"
#include "table/doubt.hpp"

namespace fablock {

using namespace detail;

namespace {

RetentionPolicy policy_for(const Retention& wanted) {
  constexpr std::chrono::years kLongest{200};
  if (wanted.bytes == 0U || (wanted.age && *wanted.age <= Duration{})) {
    fail(Errc::invalid_argument, "a limit of retention must be above zero: leave it out to have none, or ",
         "truncate to drop every row");
  }
  return {wanted.bytes.value_or(0),
          std::chrono::ceil<Micros>(std::min<Duration>(wanted.age.value_or(Duration{}), kLongest))};
}

void tell_timekeeper(Member& member) { write_word(member.fabric, kRetentionBell, member.platform.random()); }

void tell_every_peer(LockTable& locks, Time deadline) {
  Member& member = locks.member();
  if (is_retention_announced(member.fabric, member.layout)) return;
  with_catalogue(locks, deadline, [&](Hold&) {
    announce_retention(member.fabric, member.layout);
    ring_roster_bell(member.platform, member.fabric, News::routine);
  });
}

// The timekeeper knows of the column before it has limits, and so finds them in time if this is cut short.
void set_policy(Holding& holding, const RetentionPolicy& policy, Time deadline, CallDoubt& doubt) {
  Member& member = *holding.tenure().member;
  Owner owner(holding);
  owner.repair(deadline);
  owner.require_no_plain_data();
  const RetentionLines lines(member.layout, holding.entry(), owner.make_annex());
  tell_every_peer(holding.tenure().locks, deadline);
  const std::optional<RetentionPolicy> before = read_policy(member.fabric, lines);
  if (!before) lines.write_policy(member.fabric, {});
  if (before.value_or(RetentionPolicy{}) == RetentionPolicy{}) tell_timekeeper(member);
  if (policy.bytes != 0) holding.warn_of_growth();  // [writers-hear-of-limit]
  doubt.begin();
  lines.write_policy(member.fabric, policy);
  holding.kept_lines = policy.kept_lines();
  tell_timekeeper(member);
  trim(holding, 0);
  member.fabric.complete();
}

template <class Read>
auto while_it_exists(const Ring& ring, Read&& read) {
  auto result = attempt(read);
  if (!ring.exists()) fail(Errc::deleted, "domain '", ring.entry.name, "' was deleted");
  return std::move(result).value();
}

Position find_position(Platform& platform, const Ring& ring, Date time) {
  require_no_dataset(ring.entry);
  // The tail is read first, or it could be past rows that came after a time which is about to come.
  const Bounds bounds = column_bounds(ring);
  return std::clamp(while_it_exists(ring, [&] { return committed_by(platform, ring, time); }), bounds.head,
                    bounds.tail);
}

}  // namespace

Result<> Column::keep(const Retention& retention, Deadline deadline) const {
  const Result<RetentionPolicy> policy = attempt([&] { return policy_for(retention); });
  if (!policy) return policy.error();
  CallDoubt doubt;
  return doubt.judge(with_all_locked({this, 1}, deadline, [&](std::span<Guard> guards, Time until) {
    Holding& holding = holding_of(guards.front());
    set_policy(holding, *policy, until, doubt);
    holding.peer().timekeeping.serve(holding.shared_tenure());
  }));
}

Result<Retention> Column::retention(Deadline deadline) const {
  OpenDomain& open = *Access::open(domain_);
  return with_seat(open, deadline.from(open.peer().platform().now()), [](const Ring& ring) {
    return while_it_exists(ring, [&] { return read_retention(ring); });
  });
}

Result<Position> Column::position_at(std::chrono::system_clock::time_point time, Deadline deadline) const {
  OpenDomain& open = *Access::open(domain_);
  Platform& platform = open.peer().platform();
  return with_seat(open, deadline.from(platform.now()),
                   [&](const Ring& ring) { return find_position(platform, ring, time); });
}

Result<Position> ColumnReader::position_at(std::chrono::system_clock::time_point time) const {
  return column_->call([&](const Ring& ring) { return find_position(column_->platform(), ring, time); });
}

}  // namespace fablock
