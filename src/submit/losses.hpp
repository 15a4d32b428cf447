// A peer's submissions that were not committed, and who has heard of them. A flush passes over a loss only if
// its own caller has been told of it, or if the row's sender had been before that caller came. So telling a
// third party never hides one.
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
  bool repeated = false;  // Some flush has reported them all before.

  std::string describe() const;
};

// The backlog's lock guards it.
class LossLog {
 public:
  // `sender` is the serial of a Caller. It is `unseen` if nobody can look at its receipt.
  void add(const Error& error, std::uint64_t sender, bool unseen);
  // A caller that is new to the log starts at the first loss of which the sender has not heard.
  void meet(Caller& caller) const;

  // These hand over the losses of which that caller, or every caller, has yet to hear.
  Losses take(Caller& caller);
  Losses take_unheard() { return take_from(unheard_); }
  // From now on a new caller is spared the losses of which any has heard.
  void forget_heard();
  // Those of the unheard that are unseen.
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

  Cursor& cursor_in(Cursors& cursors) const;
  void note_untold(std::uint64_t sender, const Cursor& loss);
  Losses take_from(const Cursor& cursor);

  std::shared_ptr<Entry> next_ = std::make_shared<Entry>();
  const Cursor first_ = next_;
  Cursor unheard_ = next_;
  Losses unseen_;
  // The first loss of each sender that has yet to hear of it: by number, and those numbers by sender.
  std::map<std::uint64_t, Cursor> untold_;
  std::map<std::uint64_t, std::uint64_t> untold_senders_;
};

}  // namespace fablock::detail
