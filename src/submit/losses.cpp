#include "submit/losses.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {

std::string Losses::describe() const {
  return text(count, count == 1 ? " submission was" : " submissions were",
              " not known to be committed: ", first->what());
}

void LossLog::add(const Error& error, bool unseen) {
  next_->error = error;
  next_ = std::make_shared<Entry>(Entry{next_->number + 1});
  if (unseen && unseen_.count++ == 0) unseen_.first = error;
}

LossLog::Cursor& LossLog::cursor_in(Cursors& cursors) const {
  auto& all = cursors.by_first_entry;
  if (const auto found = all.find(first_); found != all.end()) return found->second;
  std::erase_if(all, [](const auto& known) { return known.first.expired(); });
  return all[first_] = unheard_;
}

void LossLog::meet(Caller& caller) const {
  auto& cursors = caller.get<Cursors>();
  const std::lock_guard lock(cursors.mutex);
  cursor_in(cursors);
}

Losses LossLog::take(Caller& caller) {
  auto& cursors = caller.get<Cursors>();
  const std::lock_guard lock(cursors.mutex);
  return take_from(std::exchange(cursor_in(cursors), next_));
}

Losses LossLog::take_for(Caller& principal) {
  auto& own = principal.get<Cursors>();
  auto& deputies = principal.get<DeputiesCursors>();
  const std::scoped_lock lock(own.mutex, deputies.mutex);
  const Cursor heard = cursor_in(own);
  const bool known = deputies.by_first_entry.contains(first_);
  const Cursor told = std::exchange(cursor_in(deputies), next_);
  return take_from(known && told->number > heard->number ? told : heard);
}

Losses LossLog::take_from(const Cursor& cursor) {
  Losses losses{next_->number - cursor->number, cursor->error};
  unheard_ = next_;
  unseen_ = {};
  return losses;
}

}  // namespace fablock::detail
