#include "submit/losses.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {

std::string Losses::describe() const {
  return text(count, count == 1 ? " submission was" : " submissions were",
              " not known to be committed: ", first->what());
}

LossLog::Cursors& LossLog::Cursors::mine(Platform& platform) { return platform.locals().get<Cursors>(); }

void LossLog::add(const Error& error, bool unseen) {
  next_->error = error;
  next_ = std::make_shared<Entry>(Entry{next_->number + 1});
  if (unseen && unseen_.count++ == 0) unseen_.first = error;
}

LossLog::Cursors::Cursor& LossLog::cursor_of(Cursors& caller) {
  std::vector<Cursors::Cursor>& cursors = caller.cursors_;
  for (Cursors::Cursor& cursor : cursors) {
    if (!cursor.log.owner_before(first_) && !first_.owner_before(cursor.log)) return cursor;
  }
  std::erase_if(cursors, [](const Cursors::Cursor& cursor) { return cursor.log.expired(); });
  return cursors.emplace_back(Cursors::Cursor{first_, unheard_});
}

Losses LossLog::take(Cursors& caller) { return take_from(*std::exchange(cursor_of(caller).next, next_)); }

Losses LossLog::take_unheard() { return take_from(*unheard_); }

Losses LossLog::take_from(const Entry& entry) {
  Losses losses{next_->number - entry.number, entry.error};
  unheard_ = next_;
  unseen_ = {};
  return losses;
}

}  // namespace fablock::detail
