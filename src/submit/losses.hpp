// A peer's submissions that were not committed, and how far each caller has heard of them. Each loss has a
// number and each caller a cursor, so one caller's flush hides nothing from another.
#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "fablock/error.hpp"
#include "platform/platform.hpp"

namespace fablock::detail {

// Tells one caller from every other, past or present. 0 is none.
using CallerId = std::uint64_t;

struct Losses {
  std::uint64_t count = 0;
  std::optional<Error> first{};

  std::string describe() const;
};

// The backlog's lock guards it.
class LossLog {
  // The log keeps only those at which a cursor stands.
  struct Entry {
    std::uint64_t number = 0;
    std::optional<Error> error{};  // Empty until that loss happens.
  };

 public:
  // One caller's, for each log that it has met.
  class Cursors {
   public:
    static Cursors& mine(Platform& platform);

    CallerId owner() const { return owner_; }

   private:
    friend class LossLog;

    struct Cursor {
      std::weak_ptr<const Entry> log;  // Its first entry.
      std::shared_ptr<const Entry> next;
    };

    static inline constinit std::atomic<CallerId> callers{0};

    CallerId owner_ = ++callers;
    std::vector<Cursor> cursors_;
  };

  // It is `unseen` if nobody can look at its receipt.
  void add(const Error& error, bool unseen);
  // A caller that is new to the log starts at the first loss of which nobody has heard.
  void meet(Cursors& caller) { cursor_of(caller); }

  // These hand over the losses of which that caller, or every caller, has yet to hear.
  Losses take(Cursors& caller);
  Losses take_unheard();
  // Those of the latter that are unseen.
  Losses take_unseen() { return std::exchange(unseen_, {}); }

 private:
  Cursors::Cursor& cursor_of(Cursors& caller);
  Losses take_from(const Entry& entry);

  std::shared_ptr<Entry> next_ = std::make_shared<Entry>();
  const std::shared_ptr<const Entry> first_ = next_;
  std::shared_ptr<const Entry> unheard_ = next_;
  Losses unseen_;
};

}  // namespace fablock::detail
