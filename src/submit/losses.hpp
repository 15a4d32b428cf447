// A peer's submissions that were not committed, and how far each caller has heard of them. Each loss has a
// number and each caller a cursor, so one caller's flush hides nothing from another.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "fablock/error.hpp"
#include "platform/caller.hpp"

namespace fablock::detail {

struct Losses {
  std::uint64_t count = 0;
  std::optional<Error> first{};

  std::string describe() const;
};

// The backlog's lock guards it.
class LossLog {
 public:
  // It is `unseen` if nobody can look at its receipt.
  void add(const Error& error, bool unseen);
  // A caller that is new to the log starts at the first loss of which nobody has heard.
  void meet(Caller& caller) const;

  // These hand over the losses of which that caller, or every caller, has yet to hear.
  Losses take(Caller& caller);
  // For a thread that a binding runs for `principal`. It leaves the principal its own news.
  Losses take_for(Caller& principal);
  Losses take_unheard() { return take_from(unheard_); }
  // Those of the latter that are unseen.
  Losses take_unseen() { return std::exchange(unseen_, {}); }

 private:
  // Only those at which a cursor stands are kept.
  struct Entry {
    std::uint64_t number = 0;
    std::optional<Error> error{};  // Empty until that loss happens.
  };
  using Cursor = std::shared_ptr<const Entry>;

  // One caller's, for each log that it has met.
  struct Cursors {
    std::mutex mutex;
    std::map<std::weak_ptr<const Entry>, Cursor, std::owner_less<>> by_first_entry;
  };

  // Those that the threads which work for one caller share.
  struct DeputiesCursors : Cursors {};

  Cursor& cursor_in(Cursors& cursors) const;
  Losses take_from(const Cursor& cursor);

  std::shared_ptr<Entry> next_ = std::make_shared<Entry>();
  const Cursor first_ = next_;
  Cursor unheard_ = next_;
  Losses unseen_;
};

}  // namespace fablock::detail
