// The public calls of a column. A dataset makes the first two through its log.
#include "catalogue/side_by_side.hpp"
#include "column/scan.hpp"
#include "column/tied_call.hpp"
#include "column/unlocked.hpp"
#include "fabric/order.hpp"
#include "membership/seats.hpp"
#include "retention/retention.hpp"
#include "table/open_all.hpp"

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

void spare_cursors(std::string_view name, const Retention& wanted) {
  constexpr std::string_view kOfCursors = ".consumer/";  // kConsumerPrefix, which is of a higher layer.
  if (name.starts_with(kOfCursors) && (wanted.age || wanted.bytes))
    fail(Errc::invalid_argument, "'", name, "' holds a consumer's cursors, which a limit would drop");
}

// The thread's later calls to other stripes do not wait for a bell that is still on its way.
void tell_timekeeper(Member& member) {
  unordered_if_it_fails(member.fabric, [&] {
    member.fabric.catch_up(kRetentionBell);
    write_word(member.fabric, kRetentionBell, member.platform.random() | 1);
    member.fabric.complete();
  });
}

void tell_every_peer(LockTable& locks, Time deadline) {
  Member& member = locks.member();
  if (is_retention_announced(member.fabric, member.layout)) return;
  with_catalogue(locks, deadline, [&](Hold&) {
    announce_retention(member.fabric, member.layout);
    ring_roster_bell(member.platform, member.fabric, News::routine);
  });
}

// One call of keep(). The bells are on stripe 0, so it rings them only while it has no lock.
//
// The timekeeper knows of the column before it has limits, and so finds them in time if the call is cut
// short. So a column's first limits take two holds, with a ring between them.
class Keeping {
 public:
  Keeping(const Column& column, const RetentionPolicy& policy, Deadline deadline)
      : column_(column), policy_(policy), until_(deadline.from(peer_.platform().now())) {}

  Result<> run() {
    return doubt_.run([&] {
      Result<> done = hold();
      if (done && !stored_) done = without_lock([&] { announce(); });
      if (done && !stored_) done = hold();
      if (done) std::ignore = without_lock([&] { hasten_timekeeper(); });
      return done;
    });
  }

 private:
  Result<> hold() {
    return with_all_locked({&column_, 1}, until_, [&](std::span<Guard> guards, Time) {
      Holding& holding = holding_of(guards.front());
      tenure_ = holding.shared_tenure();
      // The second hold answers to the guards that were open as the call began, too.
      if (announced_) tied_.fence().confirm(*tenure_->member, holding.entry().index);
      store_policy(holding);
    });
  }

  Result<> without_lock(const std::function<void()>& work) {
    return peer_.call([&] { peer_.during(*tenure_, work); });
  }

  void announce() {
    const SeenThrough seen_through(peer_.platform(), tenure_->member->fabric, until_);
    tell_every_peer(tenure_->locks, until_);
    tell_timekeeper(*tenure_->member);
    announced_ = true;
  }

  // Nothing rests on this ring. It also mends an announcement that has been damaged.
  void hasten_timekeeper() {
    const UnlessSilent briefly(peer_.platform(), tenure_->member->fabric);
    tell_every_peer(tenure_->locks, until_);
    tell_timekeeper(*tenure_->member);
  }

  void store_policy(Holding& holding) {
    Fabric& fabric = holding.fabric();
    Owner owner(holding);
    owner.repair(until_);
    owner.require_no_plain_data();
    const RetentionLines lines(peer_.layout(), holding.entry(), owner.make_annex());
    const std::optional<RetentionPolicy> before = read_policy(fabric, lines);
    if (!before) lines.write_policy(fabric, {});
    show_limits_in_label(owner.ring);
    if (before.value_or(RetentionPolicy{}) == RetentionPolicy{} && !announced_) return;
    if (policy_.bytes != 0) holding.warn_of_growth();  // [writers-hear-of-limit]
    doubt_.begin();
    lines.write_policy(fabric, policy_);
    holding.kept_lines = policy_.kept_lines(holding.entry().framing);
    trim(holding, 0);
    fabric.complete();
    peer_.timekeeping.start();
    stored_ = true;
  }

  const Column& column_;
  const RetentionPolicy policy_;
  Peer& peer_ = Access::open(column_.domain())->peer();
  const Time until_;
  const TiedCall tied_{{&column_, 1}};
  std::shared_ptr<Tenure> tenure_;  // That of the last hold.
  CallDoubt doubt_;
  bool announced_ = false, stored_ = false;
};

template <class Read>
auto while_it_exists(const Ring& ring, Read&& read) {
  auto result = attempt(read);
  if (!ring.exists()) fail(Errc::deleted, "domain '", ring.entry.name, "' was deleted");
  return std::move(result).value();
}

std::vector<Column> create_with_limits(Peer& peer, std::span<const std::string> names, std::uint64_t size,
                                       const RetentionPolicy& policy, Time until, CallDoubt& doubt,
                                       std::vector<std::size_t>& lacking) {
  const std::shared_ptr<Tenure> tenure = peer.tenure(until);
  peer.during(*tenure, [&] {
    const ScopedDeadline bounded(tenure->member->fabric, until);
    tell_every_peer(tenure->locks, until);
  });
  const NewLimits limits{policy.bytes, static_cast<std::uint64_t>(policy.age.count())};
  OpenedDomains opened = open_or_create_all(peer, names, size, limits, until, doubt);
  peer.timekeeping.start();
  std::vector<Column> columns;
  for (Domain& domain : opened.domains) {
    require_no_dataset(Access::open(domain)->entry());
    if (!opened.got_limits[columns.size()]) lacking.push_back(columns.size());
    columns.emplace_back(std::move(domain));
  }
  return columns;
}

bool has_policy(const Column& column, const RetentionPolicy& policy, Time until) {
  return with_seat(
             *Access::open(column.domain()), until,
             [&](const Ring& ring) { return read_policy(ring.fabric, retention_lines(ring)) == policy; })
      .value();
}

// keep() answers to the guards of the thread that calls it, so only the reads go side by side.
void keep_each(std::span<const Column> columns, std::span<const std::size_t> places,
               const Retention& retention, Time until, CallDoubt& doubt) {
  if (places.empty()) return;
  Peer& peer = Access::open(columns.front().domain())->peer();
  std::vector<bool> agree(places.size());
  side_by_side(peer.platform(), peer.pool(), places.size(), [&](std::size_t i) {
    agree[i] = has_policy(columns[places[i]], policy_for(retention), until);
  });
  for (std::size_t i = 0; i < places.size(); ++i) {
    if (agree[i]) continue;
    columns[places[i]].keep(retention, until).value();
    doubt.begin();
  }
}

Position find_position(Platform& platform, const Ring& ring, Date time) {
  require_no_dataset(ring.entry);
  // The tail is read first, or it could be past rows that came after a time which is about to come.
  const Bounds bounds = column_bounds(ring);
  return std::clamp(while_it_exists(ring, [&] { return committed_by(platform, ring, time); }), bounds.head,
                    bounds.tail);
}

}  // namespace

void detail::post_new_limits(Member& member, Fabric& writes, const DomainEntry& entry,
                             const NewLimits& limits) {
  const Layout& layout = member.layout;
  const Annex annex =
      annex_in(layout, member.office_spaces.on(member.fabric, layout.stripe_of(entry.index)), entry.index);
  const RetentionPolicy policy{limits.bytes, Micros(limits.age_in_micros)};
  post_limits_in_new_annex({writes, layout, entry}, annex,
                           RetentionLines(layout, entry, annex).encode_policy(policy));
}

Result<> Column::keep(const Retention& retention, Deadline deadline) const {
  return attempt([&] {
    spare_cursors(domain_.name(), retention);
    Keeping(*this, policy_for(retention), deadline).run().value();
  });
}

Result<std::vector<Column>> Column::open_all(const Table& table, std::span<const std::string> names,
                                             std::uint64_t size, const Retention& retention,
                                             Deadline deadline) {
  Peer& peer = Access::peer(table);
  CallDoubt doubt;
  const auto open = [&] {
    for (const std::string& name : names) spare_cursors(name, retention);
    const RetentionPolicy policy = policy_for(retention);
    const Time until = deadline.from(peer.platform().now());
    std::vector<std::size_t> others;
    std::vector<Column> columns =
        peer.call([&] { return create_with_limits(peer, names, size, policy, until, doubt, others); })
            .value();
    const Result<> kept = attempt([&] { keep_each(columns, others, retention, until, doubt); });
    doubt.judge(kept).value();
    return columns;
  };
  return doubt.in_memory([&] { return attempt(open); });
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
