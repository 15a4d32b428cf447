#include "table/leftovers.hpp"

#include <bit>

#include "table/open_domain.hpp"

namespace fablock::detail {
namespace {

class UndecidedRows final : public Tie::Pending {
 public:
  // `since` is a value of Leftovers::noted from when the rows were still on their way.
  UndecidedRows(std::weak_ptr<const void> sending, Tenure& tenure, std::uint64_t since, bool is_long = false)
      : sending_(std::move(sending)), tenure_(tenure), since_(since), is_long_(is_long) {}

  void cancel() override {}
  bool may_outlast_unlock() const override { return is_long_; }
  bool has_ended(Tie& tie) override {
    if (!sending_.expired()) return false;
    tenure_.guards->leftovers.take_up(tie, tenure_, since_);
    return true;
  }

 private:
  const std::weak_ptr<const void> sending_;
  Tenure& tenure_;
  const std::uint64_t since_;
  const bool is_long_;
};

}  // namespace

void Leftovers::note_writes(Fabric& fabric) {
  const std::lock_guard lock(mutex_);
  std::erase_if(writes_, [&](const auto& old) { return !fabric.write_unanswered(old.first); });
  for (Stripes rest = fabric.followed(); rest != 0; rest &= rest - 1)
    writes_[std::countr_zero(rest)] = noted++;
}

void Leftovers::note_commit(DomainIndex column, Epoch epoch, Grantee grantee) {
  const std::lock_guard lock(mutex_);
  Commit& latest = commits_[column];
  if (epoch > latest.epoch) latest = {.epoch = epoch, .grantee = grantee};
  latest.serial = noted++;
}

Leftovers::Sending Leftovers::begin_sending() {
  Sending sending = std::make_shared<Sending::element_type>(~std::uint64_t{0});
  list({.sending = sending});
  return sending;
}

void Leftovers::note_long_change(const Sending& sending) { list({.sending = sending, .is_long = true}); }

void Leftovers::list(SentRows rows) {
  const std::lock_guard lock(mutex_);
  std::erase_if(sent_, [](const SentRows& old) { return old.sending.expired(); });
  sent_.push_back(std::move(rows));
}

void Leftovers::note_sent_rows() {
  const std::lock_guard lock(mutex_);
  for (SentRows& rows : sent_) {
    if (!rows.sending.expired()) rows.serial = noted++;
  }
}

void Leftovers::keep_bound_rows_ahead_of(Holding& guard, std::uint64_t number) {
  std::vector<SentRows> bound;
  std::unique_lock lock(mutex_);
  const std::uint64_t now = noted;
  for (const SentRows& rows : sent_) {
    if (const Sending mark = rows.sending.lock(); mark && number < *mark) bound.push_back(rows);
  }
  lock.unlock();
  for (const auto& rows : bound)
    guard.tie()->add(std::make_unique<UndecidedRows>(rows.sending, guard.tenure(), now, rows.is_long));
}

Leftovers::Recent Leftovers::noted_since(std::uint64_t since, Tenure& tenure) {
  Recent recent;
  const std::lock_guard lock(mutex_);
  for (const auto& [stripe, serial] : writes_) {
    if (serial >= since) recent.writes |= only_stripe(stripe);
  }
  for (const auto& [column, commit] : commits_) {
    if (commit.serial >= since && !tenure.locks.has_released(column, commit.epoch))
      recent.commits.emplace(column, commit);
  }
  for (const SentRows& rows : sent_) {
    if (rows.serial >= since && !rows.sending.expired()) recent.rows.push_back(rows.sending);
  }
  return recent;
}

void Leftovers::keep_ahead_of(Holding& guard, std::uint64_t locked_at) {
  const Recent recent = noted_since(locked_at, guard.tenure());
  guard.hold().release_behind(recent.writes);
  for (const auto& [column, commit] : recent.commits) guard.tie()->outlast(column, commit.epoch);
  for (const auto& rows : recent.rows)
    guard.tie()->add(std::make_unique<UndecidedRows>(rows, guard.tenure(), locked_at));
}

// It does not wait for the end of another guard's grant, since that guard's release may be waiting for this
// one.
void Leftovers::take_up(Tie& tie, Tenure& tenure, std::uint64_t since) {
  const Recent recent = noted_since(since, tenure);
  tie.release_behind(recent.writes);
  for (const auto& [column, commit] : recent.commits) {
    if (commit.grantee == Grantee::call) tie.outlast(column, commit.epoch);
  }
}

}  // namespace fablock::detail
