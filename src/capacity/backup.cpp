#include "capacity/backup.hpp"

#include <set>

#include "capacity/delegated_columns.hpp"
#include "capacity/locked_domains.hpp"
#include "capacity/mended_entries.hpp"
#include "capacity/still.hpp"
#include "capacity/write_behind.hpp"
#include "catalogue/lines.hpp"
#include "catalogue/side_by_side.hpp"
#include "column/owner.hpp"
#include "fabric/bulk.hpp"
#include "fabric/locate.hpp"
#include "migrate/preview.hpp"
#include "table/assemble.hpp"
#include "table/holder.hpp"

namespace fablock {
namespace detail {
namespace {

using namespace std::chrono_literals;
using Entries = std::vector<const DomainEntry*>;

// A holder that has kept its lock for this many leases is not waited for. A dead one is gone by then.
constexpr int kLeasesOfLongHold = 20;
constexpr Duration kLongestHold = 1s;
// For a lock, while others are held. It doubles whenever it was in vain.
constexpr Duration kFirstLockPatience = 100ms;
constexpr int kMostRounds = 12;
constexpr Duration kFirstHushPause = 25ms;
constexpr Duration kLastHushPause = 400ms;
// How long stewards are kept waiting in the first round, if one of them does not rest.
constexpr Duration kLongestRest = 100ms;
constexpr int kMostLooksForColumnsLetGo = 4;

// Why a round found no moment, or empty.
using Obstacle = std::string;
constexpr const char* kChangingCatalogue = "the catalogue keeps changing";
constexpr const char* kColumnLetGo = "an office keeps letting go of columns";
constexpr const char* kRestlessSteward = "a steward does not rest";

class Backup {
 public:
  Backup(Platform& platform, Pool& pool, const Layout& layout, Pool& target, Time deadline,
         std::uint64_t bytes_in_pause = kBytesInPause)
      : platform_(platform),
        pool_(pool),
        layout_(layout),
        deadline_(deadline),
        long_hold_(std::min(kLongestHold, kLeasesOfLongHold * layout.geometry().dead_after)),
        lock_patience_(std::min(kFirstLockPatience, long_hold_)),
        bytes_in_pause_(bytes_in_pause),
        still_(observe_as_current(platform, pool, in_bulk(pool, pool.observe())), pool.spec()),
        source_(pool, still_, layout),
        target_(platform, target, [this](Duration still) { return gives_up_on_disk(still); }),
        copier_(pool, source_, layout, target, target_) {}

  BackedUp run(const std::function<Obstacle()>& round) {
    const SeenThrough seen_through(platform_, source_, deadline_);
    for (;; ++rounds_) {
      const Result<Obstacle> obstacle = attempt(round);
      silence_counts_from_ = deadline_;
      if (obstacle && obstacle->empty()) break;
      const bool may_pass = obstacle || obstacle.is(Errc::timeout);
      if (!may_pass || rounds_ == kMostRounds || platform_.expired(deadline_))
        fail(Errc::timeout, "found no moment for a consistent copy: ", obstacle.value());
      platform_.mark("backup.again", rounds_);
      platform_.sleep_until(std::min(deadline_, platform_.now() + rounds_ * long_hold_ / 16));
    }
    copier_.write_locks();
    source_.unmend(target_);
    target_.drain();
    BackedUp done{.domains = entries_.size()};
    for (const DomainEntry* entry :
         those([&](const DomainEntry& one) { return long_held_.contains(one.index); }))
      done.held.push_back(entry->name);
    return done;
  }

  Obstacle seated_round(Peer& peer) {
    const std::shared_ptr<Tenure> tenure = peer.tenure(deadline_);
    return peer.during(*tenure, [&] {
      LockedDomains locks(peer, tenure, deadline_);
      DelegatedColumns delegated(tenure->locks, source_);
      list();
      copy_ahead({});
      find_delegated(delegated);
      catch_up(find_long_holds(locks, delegated, *tenure->member));
      find_delegated(delegated);
      target_.drain();
      silence_counts_from_ = std::min(deadline_, platform_.now() + kLongestSilence);
      const SeenThrough in_the_pause(platform_, source_, silence_counts_from_);
      if (const DomainEntry* busy = take_locks(locks, wanted_locks(delegated))) return note_obstacle(*busy);
      Obstacle obstacle;
      with_still_catalogue(tenure->locks, std::min(deadline_, platform_.now() + long_hold_),
                           [&] { obstacle = copy_at_the_moment(locks, delegated, *tenure->member); });
      if (!obstacle.empty()) return obstacle;
      const PutOff put_off = copy_and_unlock(locks);
      obstacle = copy_delegated(delegated);
      delegated.stop_keeping();
      return obstacle.empty() ? copy_put_off(put_off) : obstacle;
    });
  }

  Obstacle unseated_round() {
    const Line root = read_line(source_, kRootLine);  // It may be damaged.
    list();
    copy_ahead({});
    const std::map<DomainIndex, Epoch> earlier = owners();
    if (!earlier.empty()) platform_.sleep_until(platform_.now() + long_hold_);
    Obstacle obstacle = copy_if_still(all(), nullptr);
    long_held_.clear();
    for (const DomainEntry& entry : entries_) {
      const Record& record = copier_.record(entry.index);
      if (!record.owned || record.delegated()) continue;
      if (!earlier.contains(entry.index) || earlier.at(entry.index) != record.epoch)
        return held_by_another(entry);
      long_held_.insert(entry.index);
    }
    const bool still = copier_.copy_catalogue() && read_line(source_, kRootLine) == root;
    return still ? obstacle : kChangingCatalogue;
  }

 private:
  using PutOff = std::map<DomainIndex, Copier::Lines>;  // Columns, as they were at the moment.

  static Obstacle held_by_another(const DomainEntry& entry) {
    return text("domain '", entry.name, "' is held by another owner");
  }

  // A disk that is only slow gets more time in each round.
  bool gives_up_on_disk(Duration still) const {
    return still >= rounds_ * kLongestHold && platform_.expired(std::min(silence_counts_from_, kFarOff));
  }

  // The next round takes its lock first, even from an office.
  Obstacle note_obstacle(const DomainEntry& entry) {
    std::erase(obstacles_, entry.index);
    obstacles_.push_back(entry.index);
    return held_by_another(entry);
  }

  template <class Wanted>
  Entries those(Wanted&& wanted) const {
    Entries chosen;
    for (const DomainEntry& entry : entries_) {
      if (wanted(entry)) chosen.push_back(&entry);
    }
    return chosen;
  }

  std::size_t index_limit() const {
    return entries_.empty() ? 0 : std::ranges::max(entries_, {}, &DomainEntry::index).index + 1;
  }

  Entries all() const {
    return those([](const DomainEntry&) { return true; });
  }

  void find_delegated(DelegatedColumns& delegated) const {
    delegated.find_among(
        those([&](const DomainEntry& entry) { return std::ranges::count(obstacles_, entry.index) == 0; }));
  }

  bool needs_lock(const DomainEntry& entry, const DelegatedColumns& delegated) const {
    return !long_held_.contains(entry.index) && unlockable_[entry.index] == 0 && !delegated.has(entry);
  }

  // The holder that was in the way may have been waiting for a lock that came earlier, so its own goes first.
  Entries wanted_locks(const DelegatedColumns& delegated) const {
    Entries wanted = those([&](const DomainEntry& entry) { return needs_lock(entry, delegated); });
    for (const DomainIndex index : obstacles_)
      std::stable_partition(wanted.begin(), wanted.end(),
                            [&](const DomainEntry* entry) { return entry->index == index; });
    return wanted;
  }

  // Nobody waits for the backup until it has the first.
  const DomainEntry* take_locks(LockedDomains& locks, std::span<const DomainEntry* const> wanted) {
    if (wanted.empty()) return nullptr;
    const Time began = platform_.now();
    const DomainEntry* busy = locks.take(wanted.first(1), long_hold_);
    lock_patience_ = std::clamp(locks.patience_after(platform_.now() - began), lock_patience_, long_hold_);
    if (busy != nullptr) return busy;
    busy = locks.take(wanted.subspan(1), lock_patience_);
    if (busy != nullptr) lock_patience_ = std::min(2 * lock_patience_, long_hold_);
    return busy;
  }

  std::map<DomainIndex, Epoch> owners() {
    std::map<DomainIndex, Epoch> epochs;
    for_each(all(), [&](const DomainEntry& entry) {
      const Result<Record> record = attempt([&] { return read_record(source_, layout_, entry.index); });
      if (!record.is(Errc::corrupt) && record->owned) epochs.emplace(entry.index, record->epoch);
    });
    return epochs;
  }

  void for_each(const Entries& entries, const std::function<void(const DomainEntry&)>& body,
                std::size_t most_tasks = kUsualTasks) {
    Result<> done;
    const auto in_time = [&](std::size_t i) {
      if (!done) return;  // Or each of the rest would wait for the same silent server.
      if (platform_.expired(deadline_)) fail(Errc::timeout, "the deadline passed before the copy was whole");
      const SeenThrough seen_through(platform_, source_, silence_counts_from_);
      if (Result<> one = attempt([&] { body(*entries[i]); }); !one && done) done = std::move(one);
    };
    side_by_side(platform_, pool_, entries.size(), in_time, most_tasks);
    if (done.is(Errc::timeout)) SilenceLimit::spend(platform_, source_.deadline());  // Its tasks have waited.
    done.value();
  }

  void list() {
    entries_ = source_.list();
    copier_.track(entries_);
  }

  // Few of the long reads are made at once, so that they take little memory.
  void for_each_by_size(const Entries& entries, const auto& bytes_of, const auto& body) {
    Entries long_ones;
    for_each(entries, [&](const DomainEntry& entry) {
      bytes_of(entry) >= (entry.dataset ? 1 : kLeastBulkBytes) ? long_ones.push_back(&entry) : body(entry);
    });
    for_each(long_ones, body, kBulkReadsAtOnce);
  }

  void copy_each(const Entries& entries, const auto& tail_of_it, const auto& copy) {
    const auto behind = [&](const DomainEntry& one) {
      return copier_.bytes_behind(one.index, tail_of_it(one));
    };
    for_each_by_size(entries, behind, copy);
  }

  // `grants` has this peer's last in each domain, by index, if it has had one.
  void copy_ahead(const std::vector<std::optional<Epoch>>& grants) {
    const auto recorded_tail = [&](const DomainEntry& entry) {
      const Result<Record> record = attempt([&] { return read_record(source_, layout_, entry.index); });
      return record.is(Errc::corrupt) ? 0 : tail_of(record->cargo);
    };
    copy_each(all(), recorded_tail, [&](const DomainEntry& entry) {
      copier_.copy_ahead(entry.index, grants.empty() ? std::nullopt : grants[entry.index]);
    });
  }

  // Copies ahead until little is new, or the writers are nearly as fast.
  void catch_up(std::vector<std::optional<Epoch>> grants) {
    for (std::uint64_t last = ~std::uint64_t{0};;) {
      const std::uint64_t before = copier_.bytes_copied();
      copy_ahead(std::exchange(grants, {}));
      const std::uint64_t bytes = copier_.bytes_copied() - before;
      if (bytes <= kBytesInPause || bytes > std::exchange(last, bytes) / 4 * 3) return;
    }
  }

  // Tries every lock, holding no other, until only those that stay with one holder are left.
  std::vector<std::optional<Epoch>> find_long_holds(LockedDomains& locks, const DelegatedColumns& delegated,
                                                    Member& member) {
    std::vector<std::optional<Epoch>> grants(index_limit());
    std::vector<std::optional<Record>> holders(grants.size());
    Duration patience{};
    unlockable_.assign(layout_.geometry().domains + 1, 0);
    const auto try_lock = [&](const DomainEntry& entry) {
      std::optional<Record>& holder = holders[entry.index];
      const auto holding =
          attempt([&] { return locks.take_one(entry, {.deadline = platform_.now() + patience}); });
      if (holding.is(Errc::corrupt)) unlockable_[entry.index] = 1;
      if (holding.is(Errc::deleted) || holding.is(Errc::corrupt)) return holder.reset();
      // The lock of a `fablock run` that this process is under is refused, and is a long hold like another.
      if (!holding.is(Errc::invalid_argument) && *holding) {
        const Grant grant = (*holding)->hold().grant();
        const bool needs_repair = grant.cargo.value != tail_of(grant.cargo);
        if (!needs_repair) grants[entry.index] = grant.epoch;
        (*holding)->release(grant);
        return holder.reset();
      }
      const Record record = read_record(member.fabric, layout_, entry.index);
      if (record.delegated()) return holder.reset();
      const bool is_same_hold = holder.value_or(record).holder_epoch() == record.holder_epoch();
      holder = is_same_hold ? std::optional(record) : std::nullopt;
    };
    for_each(those([&](const DomainEntry& one) { return !delegated.has(one); }), try_lock);
    patience = long_hold_ / 32;  // A free lock may need a repair first, for which a mere try has no time.
    const auto suspects = [&] { return those([&](const DomainEntry& one) { return holders[one.index]; }); };
    const Time began = platform_.now();
    for (Time now = began; !suspects().empty() && now < began + long_hold_; now = platform_.now()) {
      for_each(suspects(), try_lock);
      if (rounds_ > 1 && suspects().empty()) locks.expect_holds_of(now - began);
    }
    long_held_.clear();
    // A try also fails for a server that stalls.
    for (const DomainEntry* entry : suspects())
      if (!name_holder(member, entry->index).empty()) long_held_.insert(entry->index);
    return grants;
  }

  // An office may let go of a column before it has heard that it should keep them.
  Obstacle copy_at_the_moment(LockedDomains& locks, DelegatedColumns& delegated, Member& member) {
    list();
    for (int looks = 1;; ++looks) {
      delegated.keep();
      find_delegated(delegated);
      Obstacle obstacle = lock_or_copy_the_rest(locks, delegated, member);
      if (obstacle != kColumnLetGo || looks == kMostLooksForColumnsLetGo) return obstacle;
    }
  }

  Obstacle lock_or_copy_the_rest(LockedDomains& locks, DelegatedColumns& delegated, Member& member) {
    const auto is_new = [&](const DomainEntry& one) { return !locks.has(one) && needs_lock(one, delegated); };
    // They are out of order, so their holders may be waiting for this peer.
    if (const DomainEntry* busy = locks.take(those(is_new), long_hold_ / 64))
      return read_record(source_, layout_, busy->index).delegated() ? kColumnLetGo : held_by_another(*busy);
    platform_.mark("backup.moment", entries_.size());
    if (!copier_.copy_catalogue()) return kChangingCatalogue;
    const Entries unlocked =
        those([&](const DomainEntry& one) { return !locks.has(one) && !delegated.has(one); });
    const Obstacle obstacle = copy_if_still(unlocked, &delegated);
    return a_hush_may_help(obstacle) ? copy_in_a_hush(unlocked, delegated, member) : obstacle;
  }

  static bool a_hush_may_help(const Obstacle& obstacle) {
    return !obstacle.empty() && obstacle != kColumnLetGo && obstacle != kRestlessSteward;
  }

  // Nobody answers. A holder hears of it within two of its beats.
  Obstacle copy_in_a_hush(const Entries& entries, DelegatedColumns& delegated, Member& member) {
    HushRequest hush(member);
    for (Duration pause = kFirstHushPause;; pause *= 2) {
      hush.ask();
      platform_.sleep_until(std::min(deadline_, platform_.now() + pause));
      Obstacle obstacle = copy_if_still(entries, &delegated);
      if (!a_hush_may_help(obstacle) || pause >= kLastHushPause) return obstacle;
    }
  }

  // All are copied before any is compared. Those that have changed are copied again at one instant, which is
  // the moment if the rest are still the same afterwards.
  Obstacle copy_if_still(Entries resting, DelegatedColumns* delegated) {
    const Result<> copied =
        attempt([&] { for_each(resting, [&](const DomainEntry& one) { copier_.copy(one.index, {}); }); });
    if (copied.is(Errc::truncated) || copied.is(Errc::deleted)) return copied.error().what();
    copied.value();
    for (Entries moving;;) {
      if (Obstacle obstacle = find_instant(moving, delegated); !obstacle.empty()) return obstacle;
      std::set<const DomainEntry*> changed;
      const auto compare = [&](const DomainEntry& one) {
        if (copier_.change_since_copy(one.index) != Copier::Change::none) changed.insert(&one);
      };
      for_each_by_size(
          resting, [&](const DomainEntry& one) { return copier_.plain_bytes(one.index); }, compare);
      if (changed.empty()) return {};
      moving.insert(moving.end(), changed.begin(), changed.end());
      std::erase_if(resting, [&](const DomainEntry* one) { return changed.contains(one); });
    }
  }

  Obstacle find_instant(const Entries& moving, DelegatedColumns* delegated) {
    using enum DelegatedColumns::Instant;
    bool copied = true;
    const auto copy = [&] { copied = moving.empty() || copy_at_one_instant(moving); };
    const auto instant =
        delegated != nullptr ? delegated->find_instant(rounds_ * kLongestRest, copy) : (copy(), found);
    if (instant != found) return instant == let_go ? kColumnLetGo : kRestlessSteward;
    return copied ? Obstacle()
                  : text("domain '", moving.back()->name, "' keeps changing, and its lock cannot be had");
  }

  // For a column that only gains rows, it is when its tail is read.
  bool copy_at_one_instant(const Entries& moving) {
    const DomainIndex first = moving.front()->index;
    if (moving.size() == 1 && copier_.change_since_copy(first) == Copier::Change::appended) {
      copier_.copy(first, {});
      return copier_.change_since_copy(first) != Copier::Change::other;
    }
    const auto is_plain = [&](const DomainEntry* entry) { return copier_.is_plain(entry->index); };
    std::vector<std::function<void()>> copies;
    for (const DomainEntry* entry : moving) {
      if (!is_plain(entry) || layout_.stripe_of(entry->index) != layout_.stripe_of(first)) return false;
      copies.emplace_back([this, entry] { copier_.copy(entry->index, {}); });
    }
    return still_.show(layout_.stripe_of(first), copies) && std::ranges::all_of(moving, is_plain);
  }

  // Plain bytes that have changed are copied whole, so those domains go last, and the largest last of all.
  PutOff copy_and_unlock(LockedDomains& locks) {
    PutOff put_off;
    std::uint64_t bytes_left = bytes_in_pause_;
    Entries entries = those([&](const DomainEntry& entry) { return locks.has(entry); });
    std::ranges::stable_sort(entries, {}, [&](const DomainEntry* one) {
      return std::pair(copier_.is_plain(one->index), copier_.plain_bytes(one->index));
    });
    locks.release(entries, [&](Holding& holding) {
      const Cargo found = holding.hold().grant().cargo;
      const Result<> repaired = attempt([&] {
        source_.require_intact(holding.entry().index);
        Owner(holding).repair(deadline_);
      });
      if (!repaired.is(Errc::corrupt)) repaired.value();
      const auto [epoch, dirty, cargo, skipped_from] = holding.hold().grant();
      if (dirty) holding.fabric().complete();
      const DomainEntry& entry = holding.entry();
      if (!repaired || found.value != tail_of(cargo)) return copier_.copy(entry.index, epoch);
      const Record record{.epoch = epoch, .owned = true, .dirty = dirty, .cargo = cargo};
      const std::uint64_t bytes = copier_.bytes_behind(entry.index, tail_of(cargo));
      if (bytes > bytes_left && !entry.dataset && !never_put_off_.contains(entry.index))
        return void(put_off.emplace(entry.index, copier_.read_column_lines(entry, record)));
      bytes_left -= std::min(bytes, bytes_left);
      copier_.copy(entry.index, epoch, &record);
    });
    return put_off;
  }

  // A truncation spoils such a copy. The next round puts off fewer, so that some round succeeds.
  Obstacle copy_put_off(const PutOff& put_off) {
    Obstacle obstacle;
    copy_each(
        those([&](const DomainEntry& one) { return put_off.contains(one.index); }),
        [&](const DomainEntry& one) { return tail_of(put_off.at(one.index).record.cargo); },
        [&](const DomainEntry& entry) {
          platform_.mark("backup.put_off", entry.index);
          if (copier_.copy_as_it_was(entry.index, put_off.at(entry.index))) return;
          never_put_off_.insert(entry.index);
          obstacle = text("domain '", entry.name, "' changed before its rows were copied");
        });
    if (!obstacle.empty()) bytes_in_pause_ = 8 * std::max(bytes_in_pause_, kBytesInPause);
    return obstacle;
  }

  Obstacle copy_delegated(const DelegatedColumns& delegated) {
    std::vector<char> spoilt(index_limit());
    const Entries entries = those([&](const DomainEntry& entry) { return delegated.has(entry); });
    copy_each(
        entries, [&](const DomainEntry& one) { return delegated.tail(one); },
        [&](const DomainEntry& one) { spoilt[one.index] = delegated.copy(copier_, one) ? 0 : 1; });
    Obstacle obstacle;
    for (const DomainEntry* entry : entries) {
      long_held_.erase(entry->index);
      if (spoilt[entry->index] != 0) obstacle = note_obstacle(*entry);
    }
    return obstacle;
  }

  Platform& platform_;
  Pool& pool_;
  const Layout& layout_;
  const Time deadline_;
  // From then on a silent server or a stalled disk ends the round. While writers wait, that is soon.
  Time silence_counts_from_ = deadline_;
  const Duration long_hold_;
  Duration lock_patience_;
  int rounds_ = 1;
  std::uint64_t bytes_in_pause_;
  Still still_;
  MendedEntries source_;
  WriteBehind target_;
  Copier copier_;
  std::vector<DomainEntry> entries_;
  std::set<DomainIndex> long_held_;
  std::set<DomainIndex> never_put_off_;
  std::vector<char> unlockable_;        // By index: its lock is damaged.
  std::vector<DomainIndex> obstacles_;  // Of earlier rounds, the latest last.
};

}  // namespace

BackedUp back_up_table(Peer& peer, Pool& target, Time deadline, std::uint64_t bytes_in_pause) {
  const std::shared_ptr<Tenure> first = peer.tenure(deadline);
  const SeenThrough seen_through(peer.platform(), first->member->fabric, deadline);
  Backup backup(peer.platform(), first->member->pool, peer.layout(), target, deadline, bytes_in_pause);
  return backup.run([&] { return backup.seated_round(peer); });
}

BackedUp back_up_unseated(Platform& platform, Pool& pool, const Layout& layout, Pool& target, Time deadline) {
  Backup backup(platform, pool, layout, target, deadline);
  return backup.run([&] { return backup.unseated_round(); });
}

BackedUp write_backup(const std::string& path, const Pool& source, const Layout& layout,
                      const std::function<BackedUp(Pool&)>& fill) {
  BackedUp done;
  create_backup_file(path, source, [&](Pool& target) {
    format_table(target, layout, default_protocol(), {});
    done = fill(target);
  });
  return done;
}

}  // namespace detail

Result<BackedUp> Table::back_up(const std::string& path, Deadline deadline) const {
  return peer_->call([&] {
    const detail::Time until = deadline.from(peer_->platform().now());
    return write_backup(path, peer_->pool(), peer_->layout(),
                        [&](detail::Pool& target) { return back_up_table(*peer_, target, until); });
  });
}

}  // namespace fablock
