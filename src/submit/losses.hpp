// A peer's submissions that were not committed, and who has heard of them. A flush passes over a loss only if
// it has been dealt with: a flush has reported it, and either its sender has been told or its receipt has
// been read. Even then a caller that was there at the time hears of it once. So telling a third party never
// hides a loss, not even from that party's next flush.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "fablock/error.hpp"
#include "platform/caller.hpp"

namespace fablock::detail {

// Who sends rows and hears of losses: the present caller, unless a binding has named another for the job
// that a pool's thread is running.
struct LossListener {
  static Caller& current(Platform& platform) {
    const Caller::Pointer& named = platform.locals().get<LossListener>().named;
    return named ? *named : *Caller::current(platform);
  }

  Caller::Pointer named;
};

struct LossCount {
  std::uint64_t count = 0;
  std::optional<Error> first{};
  bool repeated = false;  // Some flush has reported them all before.

  std::string describe() const;
};

// A place in a LossLog. Only those at which a cursor or a mark stands are kept.
struct LossEntry {
  std::uint64_t number = 0;
  std::optional<Error> error{};  // Empty until that loss happens.
};

// The queue's mutex guards it.
class LossLog {
 public:
  struct Loss {
    std::uint64_t sender;
    std::uint64_t number;
  };

  // `sender` is the serial of a Caller.
  Loss add(const Error& error, std::uint64_t sender);
  // Its own receipt has been read. This empties it.
  void acknowledge(std::optional<Loss>& loss);
  // A caller that is new to the log starts at the first loss that has not been dealt with.
  void meet(Caller& caller);

  // Hands over the losses of which that caller has yet to hear.
  LossCount take(Caller& caller);
  // The same for a close, but without those that have been dealt with.
  LossCount take_last(Caller& caller);
  // Where the next loss will be.
  std::shared_ptr<const LossEntry> mark() const { return next_; }
  // All from that mark on, whoever has heard of them.
  LossCount take_since(const std::shared_ptr<const LossEntry>& mark, Caller& caller);
  // Those that no flush has reported, and whose receipts nobody has read.
  LossCount take_unseen();
  // From now on a new caller is spared the losses of which any has heard.
  void forget_heard();

 private:
  using Entry = LossEntry;
  using Cursor = std::shared_ptr<const Entry>;

  // One caller's, for each log that it has met.
  struct Cursors {
    std::mutex mutex;
    std::map<std::weak_ptr<const Entry>, Cursor, std::owner_less<>> by_log;
  };

  // A sender's losses of which it has not been told. They lie from `first` to `last`.
  struct Untold {
    std::uint64_t first;
    std::uint64_t last = 0;
    std::uint64_t count = 0;
  };

  const Cursor& first_not_dealt_with() const;
  Cursor& cursor_in(Cursors& cursors) const;
  void note_untold(std::uint64_t sender, const Cursor& loss);
  void note_told(std::uint64_t sender);
  LossCount take_from(const Cursor& cursor);

  std::shared_ptr<Entry> next_ = std::make_shared<Entry>();
  const Cursor key_ = std::make_shared<Entry>();  // No cursor stands at it, so it ends with this log.
  Cursor unheard_ = next_;
  LossCount unseen_;
  std::uint64_t last_met_ = 0;                    // The serial of a caller that has a cursor.
  std::uint64_t unseen_from_ = 0;                 // The number of the first loss that it may count.
  std::map<std::uint64_t, Untold> untold_;        // By sender.
  std::map<std::uint64_t, Cursor> first_untold_;  // One for each of those, by number.
};

}  // namespace fablock::detail
