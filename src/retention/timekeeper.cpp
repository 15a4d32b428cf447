// Once a region has a policy, each peer has a thread for retention. One of them is the timekeeper, and the
// others only wait for it to resign, or for its life to end. In each round the timekeeper
//
//   1. reads the records of the columns that have a policy,
//   2. advances the region's clock, and marks the tails that have moved,
//   3. drops the rows that are too old, or has their steward do so.
#include <map>

#include "platform/side_by_side.hpp"
#include "retention/date_steps.hpp"
#include "retention/handicap.hpp"
#include "retention/retention.hpp"
#include "retention/timed_column.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

// A round is longer with many columns, so that an idle timekeeper takes well under 1% of a core.
constexpr Duration kRoundForEachColumn = 250us;
// A successor on another host cannot count what was not saved, so that is at most this share of a term.
constexpr int kShareUnsaved = 32;
constexpr Duration kLongestUnsaved = 10s;
// In so many rounds it reads every policy again, in case a keep() was cut short before its bell.
constexpr std::uint64_t kRoundsForAllPolicies = 32;
constexpr Duration kBetweenReadsOfAStandby = 700ms;
// A peer bids for the job once it has run for so long, and the others leave it the vacancy for as long.
constexpr Duration kTimeForABid = 600ms;
constexpr Duration kPatience = 1s;
constexpr std::size_t kColumnsAtOnce = 256;

// What is wrong with one column or stripe is for its own users to hear of, and the next round tries again.
// False if it got no answer.
template <class Body>
bool do_if_possible(const Member& member, Body&& body) {
  const Result<> done = attempt(body);
  if (done.is(Errc::revoked)) done.value();
  const bool silent = done.is(Errc::timeout) || done.is(Errc::unavailable) || done.is(Errc::cancelled);
  if (silent) member.fabric.follow(0);
  return !silent;
}

class Timekeeper {
 public:
  Timekeeper(Peer& peer, std::shared_ptr<Tenure> tenure)
      : peer_(peer), tenure_(std::move(tenure)), member_(*tenure_->member), platform_(member_.platform) {}

  // Gives the time until the next.
  Duration step(bool last) {
    const auto work = [&] {
      is_keeper() ? look_for_a_rival() : stand_by(last);
      if (is_keeper()) make_round();
    };
    if (!attempt([&] { do_if_possible(member_, work); })) member_.over = true;
    if (last && is_keeper()) std::ignore = attempt([&] { resign(); });
    return is_keeper() ? round_length() : pace_ / 2;
  }

 private:
  using Columns = std::vector<TimedColumn*>;

  struct Search {
    Line bell;  // As it was at the start.
    DomainIndex next, end;
    bool heard_all;
  };

  bool is_keeper() const { return clock_.keeper.seat == member_.seat && clock_.keeper.life == member_.life; }
  Duration round_length() const {
    return std::max<Duration>(pace_, kRoundForEachColumn * std::ssize(columns_));
  }
  ScopedDeadline patiently() const { return {member_.fabric, platform_.now() + kPatience}; }

  void stand_by(bool last) {
    const bool may_be_vacant = member_.roster.known_revoked(clock_.keeper.seat, clock_.keeper.life);
    const bool may_wait = !may_be_vacant && !last && !shown_.is_bid;
    if (may_wait && platform_.now() < read_at_ + kBetweenReadsOfAStandby) return;
    const ScopedDeadline bounded = patiently();
    const auto is_vacant = [&] {
      adopt(read_clock());
      read_at_ = platform_.now();
      return member_.roster.ask_revoked(clock_.keeper.seat, clock_.keeper.life);
    };
    if (!is_vacant()) return last ? void() : bid_if_fitter();
    vacant_since_ = std::min(vacant_since_, read_at_);
    const bool is_outbid = shown_.is_bid && shown_.size < Handicap::of(member_).size;
    if (is_outbid && read_at_ < vacant_since_ + kTimeForABid) return;
    if (read_at_ < vacant_since_ + wait_for_lower_seats()) return;
    with_catalogue(tenure_->locks, platform_.now() + kPatience, [&](Hold&) {
      if (!is_vacant()) return;
      platform_.mark("retention.new_timekeeper", member_.seat);
      RegionClock mine = clock_;
      mine.keeper = {member_.seat, member_.life};
      advance_noting_steps(platform_, member_.fabric, member_.layout, mine, seen_at_);
      for (int line = 0; line < 2; ++line) write_region_clock(member_.fabric, member_.layout, mine);
      member_.fabric.complete();
      clock_ = mine;
      keeper_since_ = platform_.now();
    });
  }

  // A crowd that queued for the catalogue all at once would hold up every creation for seconds.
  Duration wait_for_lower_seats() const {
    constexpr int kPeersAtOnce = 8;
    const auto is_before = [&](Seat seat) {
      return seat < member_.seat && member_.roster.state(seat).live();
    };
    return std::ranges::count_if(member_.roster.present_seats(), is_before) / kPeersAtOnce * kPatience;
  }

  RegionClock read_clock() {
    Handicap::request(member_.fabric);
    const RegionClock stored = read_region_clock(member_.fabric, member_.layout);
    shown_ = Handicap::load(member_.fabric);
    return stored;
  }

  void adopt(const RegionClock& stored) {
    if (stored.writes != clock_.writes || stored.time.proven != clock_.time.proven) {
      seen_at_ = HostTime::now(platform_);
      vacant_since_ = kNever;
    }
    clock_ = stored;
  }

  void bid_if_fitter() {
    const Handicap own{Handicap::of(member_).size, /*is_bid=*/true};
    if (own.size >= shown_.size || platform_.now() < began_ + kTimeForABid) return;
    own.write(member_.fabric);
    shown_ = own;
  }

  // A guard may keep this life going long after its table has closed.
  void resign() {
    const ScopedDeadline bounded = patiently();
    clock_.keeper = {};
    forget_the_job();
    write_region_clock(member_.fabric, member_.layout, clock_);
    member_.fabric.complete();
  }

  // Damage to the clock may have let another take over, or a fitter peer may have bid.
  void look_for_a_rival() {
    const ScopedDeadline bounded = patiently();
    const RegionClock stored = read_clock();
    if (stored.writes != 0 && stored.keeper != clock_.keeper) {
      adopt(stored);
      return forget_the_job();
    }
    const Handicap own = Handicap::of(member_);
    if (shown_.is_bid && shown_.size < own.size) {
      advance_noting_steps(platform_, member_.fabric, member_.layout, clock_);
      return resign();
    }
    if (shown_ != own) own.write(member_.fabric);
  }

  void forget_the_job() {
    vacant_since_ = kNever;
    bell_answered_.reset();
    search_.reset();
    columns_.clear();
    waiting_ = std::make_unique<WaitingDrops>(platform_);
  }

  void make_round() {
    ++rounds_;
    find_columns();
    in_batches(those([&](const TimedColumn& column) {
                 return (column.entry().index + rounds_) % kRoundsForAllPolicies == 0;
               }),
               &TimedColumn::request_policy, &TimedColumn::load_policy);
    in_batches(those([](const TimedColumn&) { return true; }), &TimedColumn::request_record,
               &TimedColumn::load_record);
    std::erase_if(columns_, [](const auto& column) { return column.second.is_gone(); });
    leave_marks();
    drop_what_is_due();
  }

  // A search of a large region goes on over many rounds, so that the known columns do not wait for it.
  void find_columns() {
    if (!search_) {
      const ScopedDeadline bounded = patiently();
      const LateLine late_bell = member_.fabric.read_later(kRetentionBell);
      const Result<DomainIndex> highest =
          attempt([&] { return highest_index(member_.fabric, member_.layout); });
      const Line bell = late_bell();
      if (highest.is(Errc::corrupt)) return;
      const DomainIndex end = *highest + 1;
      // A creation at a new index rings no bell, and only such indices are then searched.
      const DomainIndex first = bell == bell_answered_ ? searched_to_ : 1;
      if (first >= end) return;
      // Both change before the columns exist, so a search that begins during a creation is made again.
      const Result<Root> root = attempt([&] { return read_root(member_.fabric, member_.layout); });
      const bool is_final = root.is(Errc::corrupt) || !root->changing();
      search_ = Search{bell, first, end, is_final};
    }
    Search& search = *search_;
    for (const Time until = platform_.now() + round_length(); search.next < search.end;) {
      if (platform_.expired(until)) return;
      const ScopedDeadline bounded = patiently();
      const DomainIndex end = std::min<DomainIndex>(search.next + kColumnsAtOnce, search.end);
      search.heard_all &= find_columns_among(search.next, end);
      search.next = end;
    }
    if (search.heard_all) {
      bell_answered_ = search.bell;
      searched_to_ = search.end;
    }
    search_.reset();
  }

  bool find_columns_among(DomainIndex first, DomainIndex end) {
    Fabric& fabric = member_.fabric;
    const Layout& layout = member_.layout;
    std::vector<DomainEntry> entries;
    std::vector<std::string> faults;
    list_batch(fabric, layout, first, end, entries, &faults);
    const bool hears_all =
        std::erase_if(entries, [&](const DomainEntry& one) { return is_silent(one); }) == 0;
    for (const DomainEntry& entry : entries) request_line(fabric, head_line(layout, entry.index));
    fabric.fence();
    std::erase_if(entries, [&](const DomainEntry& entry) {
      return !may_have_annex(load_line(fabric, head_line(layout, entry.index)));
    });
    Columns found;
    for (const DomainEntry& entry : entries) do_if_possible(member_, [&] { add_column(entry, found); });
    std::vector<DomainIndex> without_policy;
    const bool answered = in_batches(found, &TimedColumn::request_policy, [&](TimedColumn& column) {
      if (!column.load_policy()) without_policy.push_back(column.entry().index);
    });
    for (const DomainIndex index : without_policy) columns_.erase(index);
    return hears_all && answered;
  }

  void add_column(const DomainEntry& entry, Columns& found) {
    const Layout& layout = member_.layout;
    const Annex annex = annex_in(
        layout, member_.office_spaces.on(member_.fabric, layout.stripe_of(entry.index)), entry.index);
    if (!annex) return;
    const auto known = columns_.find(entry.index);
    if (known != columns_.end() && known->second.entry().generation != entry.generation)
      columns_.erase(known);
    const RetentionLines lines(layout, entry, annex);
    found.push_back(&columns_.try_emplace(entry.index, member_, entry, lines).first->second);
  }

  // The clock is saved first, so that a successor's time never lags less than a mark's did.
  void leave_marks() {
    const auto prepare = [&](TimedColumn& column) { column.prepare_mark(clock_); };
    for (auto& [index, column] : columns_) {
      if (column.has_new_rows() && !column.is_hard_to_mark()) prepare(column);
    }
    one_by_one(those(&TimedColumn::has_new_rows), kNever, prepare);
    const Columns marked = those(&TimedColumn::has_mark);
    {
      const ScopedDeadline bounded = patiently();
      advance_noting_steps(platform_, member_.fabric, member_.layout, clock_);
    }
    const Duration unsaved = std::min(kLongestUnsaved, (platform_.now() - keeper_since_) / kShareUnsaved);
    if (marked.empty() && (columns_.empty() || platform_.now() < saved_at_ + unsaved)) return;
    {
      const ScopedDeadline bounded = patiently();
      write_region_clock(member_.fabric, member_.layout, clock_);
      member_.fabric.complete();
      saved_at_ = platform_.now();
    }
    in_batches(marked, &TimedColumn::request_mark, [&](TimedColumn& column) { column.post_mark(clock_); });
  }

  // It takes one round's time at most, or the next marks would be late.
  void drop_what_is_due() {
    Columns due = those([&](const TimedColumn& column) { return column.due() <= clock_.time.proven; });
    std::ranges::stable_sort(due, {}, &TimedColumn::due);
    one_by_one(due, platform_.now() + round_length(),
               [&](TimedColumn& column) { column.drop_what_is_due(peer_, tenure_, clock_, *waiting_); });
  }

  template <class Wanted>
  Columns those(Wanted&& wanted) {
    Columns chosen;
    for (auto& [index, column] : columns_) {
      if (std::invoke(wanted, column)) chosen.push_back(&column);
    }
    return chosen;
  }

  bool is_silent(const DomainEntry& entry) const {
    return member_.pool.silent_for(member_.layout.stripe_of(entry.index), kPatience);
  }

  // Each batch is of one stripe, and has a fence between its two steps. False if one got no answer.
  template <class Request, class Finish>
  bool in_batches(const Columns& columns, Request&& request, Finish&& finish) {
    std::map<std::uint32_t, Columns> by_stripe;
    for (TimedColumn* column : columns)
      by_stripe[member_.layout.stripe_of(column->entry().index)].push_back(column);
    bool all = true;
    for (const auto& [stripe, its_columns] : by_stripe) {
      bool answers = !is_silent(its_columns.front()->entry());
      for (std::span rest(its_columns); answers && !rest.empty(); platform_.yield()) {
        const std::span batch = rest.first(std::min(rest.size(), kColumnsAtOnce));
        const ScopedDeadline bounded = patiently();
        const auto take = [&](auto&& step) {
          for (TimedColumn* column : batch)
            answers = answers && do_if_possible(member_, [&] { std::invoke(step, *column); });
          member_.fabric.fence();
        };
        take(request);
        take(finish);
        member_.fabric.dispatch();
        rest = rest.subspan(batch.size());
      }
      all &= answers;
    }
    return all;
  }

  // It begins none after `until`.
  void one_by_one(const Columns& columns, Time until, const std::function<void(TimedColumn&)>& work) {
    const auto job = [&](std::size_t i) {
      if (platform_.expired(std::min(until, kFarOff)) || is_silent(columns[i]->entry())) return;
      const ScopedDeadline bounded = patiently();
      do_if_possible(member_, [&] { work(*columns[i]); });
    };
    if (member_.pool.costs().network && columns.size() > 1)
      return side_by_side(platform_, columns.size(), kFarOff, job);
    for (std::size_t i = 0; i < columns.size(); ++i) job(i);
  }

  Peer& peer_;
  const std::shared_ptr<Tenure> tenure_;
  Member& member_;
  Platform& platform_;
  const Duration pace_ = retention_pace(member_.layout);
  RegionClock clock_;
  std::optional<HostTime> seen_at_;  // When it first read another's last write of the clock.
  Handicap shown_;
  const Time began_ = platform_.now();
  Time read_at_{}, saved_at_ = began_, keeper_since_ = began_, vacant_since_ = kNever;
  std::optional<Line> bell_answered_;
  DomainIndex searched_to_ = 1;  // Under that bell.
  std::optional<Search> search_;
  std::uint64_t rounds_ = 0;
  std::map<DomainIndex, TimedColumn> columns_;
  std::unique_ptr<WaitingDrops> waiting_ = std::make_unique<WaitingDrops>(platform_);
};

}  // namespace

std::function<Duration(bool)> make_timekeeper(Peer& peer, const std::shared_ptr<Tenure>& tenure) {
  return
      [timekeeper = std::make_shared<Timekeeper>(peer, tenure)](bool last) { return timekeeper->step(last); };
}

}  // namespace fablock::detail
