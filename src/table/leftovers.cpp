#include "table/leftovers.hpp"

#include <bit>

#include "table/open_domain.hpp"

namespace fablock::detail {
namespace {

class UndecidedRows final : public Tie::Pending {
 public:
  explicit UndecidedRows(std::weak_ptr<const void> sending) : sending_(std::move(sending)) {}

  void cancel() override {}
  bool has_ended(Tie& /*tie*/) override { return sending_.expired(); }

 private:
  const std::weak_ptr<const void> sending_;
};

}  // namespace

void Leftovers::note_writes(Fabric& fabric) {
  const std::lock_guard lock(mutex_);
  std::erase_if(writes_, [&](const auto& old) { return !fabric.write_unanswered(old.first); });
  for (Stripes rest = fabric.followed(); rest != 0; rest &= rest - 1)
    writes_[std::countr_zero(rest)] = noted++;
}

void Leftovers::note_commit(DomainIndex column, Epoch epoch) {
  const std::lock_guard lock(mutex_);
  Commit& latest = commits_[column];
  latest = {noted++, std::max(latest.epoch, epoch)};
}

Leftovers::Sending Leftovers::begin_sending() {
  Sending sending = std::make_shared<char>();
  const std::lock_guard lock(mutex_);
  std::erase_if(sent_, [](const SentRows& rows) { return rows.sending.expired(); });
  sent_.push_back({sending});
  return sending;
}

void Leftovers::note_sent_rows() {
  const std::lock_guard lock(mutex_);
  for (SentRows& rows : sent_) rows.serial = noted++;
}

void Leftovers::keep_ahead_of(Holding& guard, std::uint64_t locked_at) {
  const std::lock_guard lock(mutex_);
  for (const auto& [stripe, serial] : writes_) {
    if (serial >= locked_at) guard.hold().release_behind(only_stripe(stripe));
  }
  for (const auto& [column, commit] : commits_) {
    if (commit.serial >= locked_at && !guard.tenure().locks.has_released(column, commit.epoch))
      guard.tie()->outlast(column, commit.epoch);
  }
  for (const SentRows& rows : sent_) {
    if (rows.serial >= locked_at && !rows.sending.expired())
      guard.tie()->add(std::make_unique<UndecidedRows>(rows.sending));
  }
}

}  // namespace fablock::detail
