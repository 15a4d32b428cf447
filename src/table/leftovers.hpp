// What a life's calls have left on its way while it had guards open. Their next owners may rely on it, so
// their releases stay behind it, whichever thread makes them. A guard that is locked later owes it nothing.
#pragma once

#include <map>
#include <mutex>

#include "table/tenure.hpp"

namespace fablock::detail {

class Holding;
class Peer;
class Tie;

// Who has a grant: one of the library's calls, or a guard of the program's.
enum class Grantee : bool { call, guard };

class Leftovers {
 public:
  // Of all lives. Each is known by the value that this had before it was noted.
  static inline constinit std::atomic<std::uint64_t> noted{0};

  // The calling thread's writes that have no answer yet. It forgets the stripes that have caught up.
  void note_writes(Fabric& fabric);
  // A commit that may not even have been sent, and is decided when that grant of this life ends.
  void note_commit(DomainIndex column, Epoch epoch, Grantee grantee);
  // Fenced rows may be on their way for as long as the result is kept. Take it before asking their fences.
  // Once the rows are known, lower its value to the highest Fence::mark() among them.
  using Sending = std::shared_ptr<std::atomic<std::uint64_t>>;
  Sending begin_sending();
  // The same with another life's result, for rows that guards of this one bind too.
  void join_sending(const Sending& sending) { list({.sending = sending}); }
  // The same for a change that may take any time on a sound server, and may be another life's.
  void note_long_change(const Sending& sending);
  // All such rows that are on their way now.
  void note_sent_rows();
  // Before the unlock of the guard with that number. It waits for those of such rows that it may bind.
  void keep_bound_rows_ahead_of(Holding& guard, std::uint64_t number);
  // Before the release of a guard that was locked when `noted` had that value.
  void keep_ahead_of(Holding& guard, std::uint64_t locked_at);
  // For a release that has waited for a Sending, whose call may have given up and left its writes on their
  // way.
  void take_up(Tie& tie, Tenure& tenure, std::uint64_t since);

 private:
  struct Commit {
    std::uint64_t serial = 0;
    Epoch epoch = 0;
    Grantee grantee = Grantee::call;
  };

  struct SentRows {
    Sending::weak_type sending;
    std::optional<std::uint64_t> serial{};
    bool is_long = false;
  };

  struct Recent {
    Stripes writes = 0;
    std::map<DomainIndex, Commit> commits;
    std::vector<Sending::weak_type> rows;
  };

  void list(SentRows rows);
  // What has been noted since then, and may still land.
  Recent noted_since(std::uint64_t since, Tenure& tenure);

  std::mutex mutex_;                               // No tie is called under it, since a tie calls take_up().
  std::map<std::uint32_t, std::uint64_t> writes_;  // By stripe.
  std::map<DomainIndex, Commit> commits_;
  std::vector<SentRows> sent_;
};

}  // namespace fablock::detail
