#include "submit/losses.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// Senders that have ended are never told. Past this many, a loss is put down to one that never comes.
constexpr std::size_t kMostUntoldSenders = 4096;
constexpr std::uint64_t kNobody = 0;

}  // namespace

std::string LossCount::describe() const {
  return text(count, count == 1 ? " submission was" : " submissions were",
              " not known to be committed: ", first->what(),
              repeated ? " (another flush has said so too, but it is repeated until its sender has flushed, "
                         "its receipt is read, or forget_losses() is called)"
                       : "");
}

LossLog::Loss LossLog::add(const Error& error, std::uint64_t sender) {
  if (untold_.size() >= kMostUntoldSenders && !untold_.contains(sender)) sender = kNobody;
  const Loss loss{sender, next_->number};
  note_untold(sender, next_);
  next_->error = error;
  next_ = std::make_shared<Entry>(Entry{next_->number + 1});
  if (unseen_.count++ == 0) unseen_.first = error;
  return loss;
}

void LossLog::acknowledge(std::optional<Loss>& loss) {
  if (!loss) return;
  const auto untold = untold_.find(loss->sender);
  if (untold != untold_.end() && untold->second.first <= loss->number && --untold->second.count == 0)
    note_told(loss->sender);
  if (loss->number >= unseen_from_ && --unseen_.count == 0) unseen_ = {};
  loss.reset();
}

LossLog::Cursor& LossLog::cursor_in(Cursors& cursors) const {
  auto& all = cursors.by_log;
  if (const auto found = all.find(key_); found != all.end()) return found->second;
  std::erase_if(all, [](const auto& known) { return known.first.expired(); });
  return all[key_] = first_not_dealt_with();
}

const LossLog::Cursor& LossLog::first_not_dealt_with() const {
  const bool earlier = !first_untold_.empty() && first_untold_.begin()->first < unheard_->number;
  return earlier ? first_untold_.begin()->second : unheard_;
}

void LossLog::meet(Caller& caller) {
  if (caller.serial == last_met_) return;
  auto& cursors = caller.get<Cursors>();
  const std::lock_guard lock(cursors.mutex);
  cursor_in(cursors);
  last_met_ = caller.serial;
}

LossCount LossLog::take(Caller& caller) {
  auto& cursors = caller.get<Cursors>();
  const std::lock_guard lock(cursors.mutex);
  const Cursor heard = std::exchange(cursor_in(cursors), next_);
  note_told(caller.serial);
  const Cursor open = first_not_dealt_with();
  return take_from(heard->number < open->number ? heard : open);
}

LossCount LossLog::take_last(Caller& caller) {
  auto& cursors = caller.get<Cursors>();
  const std::lock_guard lock(cursors.mutex);
  const Cursor& heard = cursor_in(cursors);
  const Cursor& open = first_not_dealt_with();
  LossCount losses = take_from(Cursor(heard->number > open->number ? heard : open));
  forget_heard();
  return losses;
}

// Whoever had yet to hear of an earlier one still has.
LossCount LossLog::take_since(const std::shared_ptr<const LossEntry>& mark, Caller& caller) {
  auto& cursors = caller.get<Cursors>();
  const std::lock_guard lock(cursors.mutex);
  if (Cursor& heard = cursor_in(cursors); mark->number <= heard->number) heard = next_;
  if (const auto untold = untold_.find(caller.serial);
      untold != untold_.end() && mark->number <= untold->second.first)
    note_told(caller.serial);
  if (mark->number <= unheard_->number) {
    unheard_ = next_;
    take_unseen();
  }
  return {next_->number - mark->number, mark->error};
}

LossCount LossLog::take_unseen() {
  unseen_from_ = next_->number;
  return std::exchange(unseen_, {});
}

void LossLog::forget_heard() {
  for (auto next = untold_.begin(); next != untold_.end();) {
    const auto [sender, untold] = *next++;
    if (untold.last < unheard_->number) note_told(sender);
  }
}

void LossLog::note_untold(std::uint64_t sender, const Cursor& loss) {
  Untold& untold = untold_.try_emplace(sender, Untold{loss->number}).first->second;
  untold.last = loss->number;
  if (untold.count++ == 0) first_untold_.emplace(loss->number, loss);
}

void LossLog::note_told(std::uint64_t sender) {
  if (const auto untold = untold_.extract(sender)) first_untold_.erase(untold.mapped().first);
}

LossCount LossLog::take_from(const Cursor& cursor) {
  LossCount losses{next_->number - cursor->number, cursor->error, unheard_ == next_};
  unheard_ = next_;
  take_unseen();
  return losses;
}

}  // namespace fablock::detail
