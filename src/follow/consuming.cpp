#include "follow/consuming.hpp"

#include <bit>
#include <unordered_set>

#include "column/owner.hpp"
#include "table/doubt.hpp"

namespace fablock {
namespace detail {
namespace {

constexpr std::uint64_t kLeastDomainBytes = 64 << 10;
// A full row is written once the moves since the last take twice its size, and at least this. So full rows
// add at most a half to what the commits write.
constexpr std::uint64_t kLeastBytesOfMoves = 16 << 10;

std::string domain_name_of(std::string_view consumer) {
  constexpr std::size_t kMostCharacters = kMaxNameLength - kConsumerPrefix.size();
  if (consumer.empty() || consumer.size() > kMostCharacters) {
    fail(Errc::invalid_argument, "a consumer's name has 1 to ", kMostCharacters, " characters, not ",
         consumer.size());
  }
  check_name(consumer);
  return text(kConsumerPrefix, consumer);
}

template <class Cursors>
std::unordered_map<std::string_view, std::uint64_t> by_name(const Cursors& cursors) {
  std::unordered_map<std::string_view, std::uint64_t> all(cursors.size());
  for (const Cursor& cursor : cursors) all.emplace(cursor.name, cursor.next);
  return all;
}

// The names that an opening was given, each once, and then those that only earlier openings had.
struct Names {
  Names(std::span<const std::string> columns, std::span<const StoredCursor> stored) {
    std::unordered_set<std::string_view> seen(columns.size());
    for (const std::string& column : columns) {
      check_name(column);
      if (seen.insert(column).second) all.push_back(column);
    }
    followed = all.size();
    for (const StoredCursor& cursor : stored) {
      if (!seen.contains(cursor.name)) all.push_back(cursor.name);
    }
  }

  std::vector<std::string_view> all;
  std::size_t followed = 0;
};

}  // namespace

// All that can be refused comes before the lock, so that a mistake shuts nobody out.
Consumer Consuming::open(const Table& table, std::string_view name, std::span<const std::string> columns,
                         Time until) {
  const std::string domain_name = domain_name_of(name);
  if (std::ranges::count(columns, domain_name) != 0)
    fail(Errc::invalid_argument, "a consumer cannot follow its own domain, '", domain_name, "'");
  Result<Domain> domain = table.find(domain_name, until);
  CursorLog log{domain_name};
  if (!domain.is(Errc::not_found)) {
    require_no_dataset(Access::open(*domain)->entry());
    log = with_seat(*Access::open(*domain), until, read_cursor_log).value();
  }

  const Follower follower = Follower::open(table, {}, until).value();
  Following& following = Following::of(follower);
  const Time bounded = std::min(until, kFarOff);
  const Names names(columns, log.cursors);
  const std::vector<std::optional<DomainEntry>> entries = following.find_all(names.all, bounded);
  const auto stored = by_name(log.cursors);
  std::vector<Following::Start> starts;
  std::vector<std::string> gone;
  for (std::size_t i = 0; i < names.all.size(); ++i) {
    const auto known = stored.find(names.all[i]);
    if (i < names.followed) {
      starts.push_back({Following::found(entries[i], names.all[i]),
                        known != stored.end() ? std::optional(known->second) : std::nullopt});
    } else if (!entries[i]) {
      gone.emplace_back(names.all[i]);
    }
  }
  following.add(starts, bounded);
  std::vector<StoredCursor> cursors;
  cursors.reserve(starts.size());
  for (const auto& [entry, next] : starts) cursors.push_back({{entry.name, next.value()}});

  CallDoubt doubt;
  std::shared_ptr<Consuming> consuming;
  const auto take_over = [&] {
    if (!domain) domain = table.domain(domain_name, kLeastDomainBytes, until).value();
    consuming = following.maker.own(
        new Consuming(name, follower, Column(*domain, OnDirty::mark_clean), std::move(log)));
    consuming->begin(cursors, gone, bounded, doubt);
  };
  doubt.run([&] { return attempt_call(take_over); }).value();
  return Consumer(std::move(consuming));
}

Consuming::Consuming(std::string_view its_name, Follower its_follower, Column column, CursorLog log)
    : name(its_name), follower(std::move(its_follower)), column_(std::move(column)), log_(std::move(log)) {}

// The earlier opening may have committed since `starts` were read.
void Consuming::begin(std::span<const StoredCursor> starts, const std::vector<std::string>& gone, Time until,
                      CallDoubt& doubt) {
  for (const StoredCursor& start : starts) {
    slots_by_name_.emplace(start.name, slots_.size());
    slots_.push_back({start.next});
  }
  moved_.reserve(slots_.size());
  const std::unordered_set<std::string_view> forgotten(gone.begin(), gone.end());
  std::vector<Cursor> overtaken;
  const auto compose = [&](std::uint64_t epoch) {
    std::vector<StoredCursor> all(starts.begin(), starts.end());
    overtaken.clear();
    for (const StoredCursor& stored : log_.cursors) {
      const auto slot = slots_by_name_.find(stored.name);
      if (slot == slots_by_name_.end()) {
        if (!forgotten.contains(stored.name)) all.push_back({{stored.name, stored.next}, false});
      } else if (std::exchange(all[slot->second].next, stored.next) != stored.next) {
        overtaken.push_back({stored.name, stored.next});  // [opening-takes-last-commit]
      }
    }
    return encode_full_row(opening_ = epoch, all);
  };
  append_in_turn(compose, until, doubt);
  if (!overtaken.empty()) seek(overtaken, until);
}

void Consuming::require_open() const {
  if (is_shut_out_)
    fail(Errc::source_closed, "the consumer '", name, "' has been opened again, which shut this opening out");
}

std::size_t Consuming::slot_of(const std::string& column) const {
  const auto found = slots_by_name_.find(column);
  if (found == slots_by_name_.end())
    fail(Errc::invalid_argument, "the consumer '", name, "' was not opened with '", column, "'");
  return found->second;
}

void Consuming::note_moved(std::size_t slot) {
  if (!std::exchange(slots_[slot].has_moved, true)) moved_.push_back(slot);
}

void Consuming::note_given(std::span<const Update> updates) {
  const std::scoped_lock lock(mutex_);
  for (const Update& update : updates) {
    const std::size_t slot = slot_of(update.name);
    slots_[slot].given = update.next;
    note_moved(slot);
  }
}

void Consuming::seek(std::span<const Cursor> cursors, Deadline deadline) {
  require_open();
  for (const Cursor& cursor : cursors) slot_of(cursor.name);
  Following::of(follower).add(cursors, deadline);
  const std::scoped_lock lock(mutex_);
  for (const Cursor& cursor : cursors) {
    slots_[slot_of(cursor.name)].given = cursor.next;
    note_moved(slot_of(cursor.name));
  }
}

std::vector<CursorMove> Consuming::moves_so_far() const {
  const std::scoped_lock lock(mutex_);
  std::vector<CursorMove> moves;
  moves.reserve(moved_.size());
  for (const std::size_t slot : moved_) moves.push_back({slot, slots_[slot].given});
  return moves;
}

std::vector<CursorMove> Consuming::moves_to(std::span<const Cursor> cursors) {
  const std::scoped_lock lock(mutex_);
  std::vector<CursorMove> moves;
  for (const auto& [column, next] : cursors) {
    const std::size_t slot = slot_of(column);
    if (next > slots_[slot].given) {
      fail(Errc::invalid_argument, "the consumer '", name, "' has read '", column, "' only up to ",
           slots_[slot].given, ", so it cannot commit ", next, ": seek there first to pass over rows");
    }
    moves.push_back({slot, next});
  }
  return moves;
}

Result<> Consuming::commit(std::span<const CursorMove> moves, Deadline deadline) {
  CallDoubt doubt;
  const auto store = [&] {
    require_open();
    if (moves.empty()) return;
    const Time until = deadline.from(Access::open(domain())->peer().platform().now());
    append_in_turn([&](std::uint64_t /*epoch*/) { return compose_commit(moves); }, until, doubt);
    const std::scoped_lock lock(mutex_);
    if (log_.opening != opening_) return;
    std::erase_if(moved_, [&](std::size_t slot) {
      return !(slots_[slot].has_moved = slots_[slot].given != log_.cursors[slot].next);
    });
  };
  return doubt.run([&] { return attempt_call(store); });
}

std::vector<std::byte> Consuming::compose_commit(std::span<const CursorMove> moves) {
  if (log_.opening != opening_) is_shut_out_ = true;  // [commit-checks-opening]
  require_open();
  for (const CursorMove& move : moves) note_moved(move.slot);
  const auto is_stored = [&](const CursorMove& move) { return log_.cursors[move.slot].next == move.next; };
  const bool has_start = head_ <= log_.full_at;
  if (has_start && std::ranges::all_of(moves, is_stored)) return {};
  std::vector<std::byte> row = encode_moves(moves);
  const std::uint64_t most = std::max(2 * log_.full_bytes, kLeastBytesOfMoves);
  if (has_start && log_.bytes_of_moves + Column::footprint(row.size()) <= most) return row;
  std::vector<StoredCursor> all = log_.cursors;
  for (const auto& [slot, next] : moves) all[slot].next = next;
  return encode_full_row(opening_, all);
}

std::vector<Cursor> Consuming::committed() const {
  const std::scoped_lock lock(mutex_);
  if (log_.opening != opening_) return last_own_;
  return {log_.cursors.begin(), log_.cursors.begin() + std::ssize(slots_)};
}

// A growth takes the lock itself.
void Consuming::append_in_turn(const Compose& compose, Time until, CallDoubt& doubt) {
  for (;;) {
    std::uint64_t size_needed = 0;
    const auto work = [&](std::span<Guard> guards, Time /*until*/) {
      append_as_owner(guards.front(), compose, doubt, size_needed);
    };
    with_all_locked({&column_, 1}, until, work).value();
    if (size_needed == 0) return;
    domain().grow(size_needed, until).value();
  }
}

void Consuming::append_as_owner(Guard& guard, const Compose& compose, CallDoubt& doubt,
                                std::uint64_t& size_needed) {
  const Bounds before = bounds(guard).value();
  catch_up(guard, before);
  guard.mark_clean();
  std::unique_lock lock(mutex_);
  head_ = before.head;
  const std::vector<std::byte> row = compose(guard.epoch());
  const Position full_before = log_.full_at;
  const std::uint64_t bytes = log_.full_bytes + log_.bytes_of_moves + Column::footprint(row.size());
  lock.unlock();
  if (row.empty()) return;
  if (bytes > domain().size()) return void(size_needed = std::bit_ceil(bytes));
  // The writer of that full row may have died before this.
  if (full_before > before.head) truncate(guard, full_before).value();

  const Receipt receipt = append(guard, row);
  if (receipt.outcome != Outcome::not_committed) doubt.begin();
  receipt.value();
  lock.lock();
  log_.apply(row, receipt.position, Owner(holding_of(guard)).tail());
}

void Consuming::catch_up(Guard& guard, const Bounds& now) {
  std::unique_lock lock(mutex_);
  if (log_.next == now.tail) return;
  // Rows that it has not read have been dropped. Unless a full one is left, that was no consumer's doing.
  const bool is_overtaken = log_.next < now.head;
  CursorLog log = is_overtaken ? CursorLog{log_.domain, now.head} : log_;
  lock.unlock();
  log.read_up_to(now.tail, [&](const Range& range) { return read_rows(guard, range).value(); });

  lock.lock();
  if (log_.next > log.next) return;  // This thread's life has ended, and another's has got further.
  if (log_.opening == opening_ && log.opening != opening_ && opening_ != 0)
    last_own_.assign(log_.cursors.begin(), log_.cursors.begin() + std::ssize(slots_));
  log_ = std::move(log);
}

}  // namespace detail

using namespace detail;

Result<Consumer> Consumer::open(const Table& table, std::string_view name,
                                std::span<const std::string> columns, Deadline deadline) {
  Peer& peer = Access::peer(table);
  return peer.call(
      [&] { return Consuming::open(table, name, columns, deadline.from(peer.platform().now())); });
}

const std::string& Consumer::name() const noexcept { return consuming_->name; }

Result<std::vector<Update>> Consumer::read(Deadline deadline) const {
  Following& following = Following::of(consuming_->follower);
  return following.maker.call([&] {
    consuming_->require_open();
    std::vector<Update> updates = following.read(deadline);
    consuming_->note_given(updates);
    return updates;
  });
}

Result<int> Consumer::descriptor() const { return consuming_->follower.descriptor(); }

Result<> Consumer::seek(std::span<const Cursor> cursors, Deadline deadline) const {
  return Following::of(consuming_->follower).maker.call([&] { consuming_->seek(cursors, deadline); });
}

Result<> Consumer::commit(Deadline deadline) const {
  const Maker& maker = Following::of(consuming_->follower).maker;
  return maker.call([&] { consuming_->commit(consuming_->moves_so_far(), deadline).value(); });
}

Result<> Consumer::commit(std::span<const Cursor> cursors, Deadline deadline) const {
  const Maker& maker = Following::of(consuming_->follower).maker;
  return maker.call([&] { consuming_->commit(consuming_->moves_to(cursors), deadline).value(); });
}

std::vector<Cursor> Consumer::committed() const { return consuming_->committed(); }

}  // namespace fablock
