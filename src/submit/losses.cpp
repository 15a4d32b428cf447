#include "submit/losses.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// Senders that have ended are never told. Past this many, a loss is put down to one that never comes.
constexpr std::size_t kMostUntoldSenders = 4096;
constexpr std::uint64_t kNobody = 0;

}  // namespace

std::string Losses::describe() const {
  return text(count, count == 1 ? " submission was" : " submissions were",
              " not known to be committed: ", first->what(),
              repeated ? " (another flush has said so too, but each thread or task is told for itself)" : "");
}

void LossLog::add(const Error& error, std::uint64_t sender, bool unseen) {
  if (untold_senders_.size() >= kMostUntoldSenders && !untold_senders_.contains(sender)) sender = kNobody;
  note_untold(sender, next_);
  next_->error = error;
  next_ = std::make_shared<Entry>(Entry{next_->number + 1});
  if (unseen && unseen_.count++ == 0) unseen_.first = error;
}

LossLog::Cursor& LossLog::cursor_in(Cursors& cursors) const {
  auto& all = cursors.by_first_entry;
  if (const auto found = all.find(first_); found != all.end()) return found->second;
  std::erase_if(all, [](const auto& known) { return known.first.expired(); });
  return all[first_] = untold_.empty() ? next_ : untold_.begin()->second;
}

void LossLog::meet(Caller& caller) const {
  auto& cursors = caller.get<Cursors>();
  const std::lock_guard lock(cursors.mutex);
  cursor_in(cursors);
}

Losses LossLog::take(Caller& caller) {
  auto& cursors = caller.get<Cursors>();
  const std::lock_guard lock(cursors.mutex);
  const Cursor heard = std::exchange(cursor_in(cursors), next_);
  if (const auto own = untold_senders_.extract(caller.serial)) untold_.erase(own.mapped());
  return take_from(heard);
}

void LossLog::forget_heard() {
  untold_.clear();
  untold_senders_.clear();
  if (unheard_ != next_) note_untold(kNobody, unheard_);
}

void LossLog::note_untold(std::uint64_t sender, const Cursor& loss) {
  if (untold_senders_.try_emplace(sender, loss->number).second) untold_.emplace(loss->number, loss);
}

Losses LossLog::take_from(const Cursor& cursor) {
  Losses losses{next_->number - cursor->number, cursor->error, unheard_ == next_};
  unheard_ = next_;
  unseen_ = {};
  return losses;
}

}  // namespace fablock::detail
