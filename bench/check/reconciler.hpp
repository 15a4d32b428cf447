// Checks the rows of the columns against the writers' accounts, which may still be growing. It uses no clock.
#pragma once

#include <mutex>

#include "check/accounts.hpp"
#include "check/verdict.hpp"
#include "fablock/column.hpp"

namespace fablock::bench {

class Reconciler {
 public:
  // There are accounts for each part of the run, null for one that is lost.
  Reconciler(std::vector<const Accounts*> parts, std::uint32_t domains);
  // The accounts come only once their writers have stopped, and must be received before a column is closed.
  // Until then a row is kept, unless its writer has vouched for its block.
  Reconciler(std::uint32_t parts, std::uint32_t domains);
  void receive(std::vector<const Accounts*> parts);

  // A column's rows come in their order. Different columns may be added at once.
  void add(std::uint32_t domain, const Rows& rows);
  void add_unreadable(std::uint32_t domain, Position position, Errc error);
  // Retention has taken so many, so the rest cannot be matched with the accounts' digests.
  void add_dropped(std::uint32_t domain, std::uint64_t rows);
  // The writers have stopped, and the column has been added to its end. Several may be closed at once.
  void close(std::uint32_t domain);
  // The same for those of these columns that are still open.
  Verdict finish(std::span<const std::uint32_t> domains);

 private:
  // One stream's rows in one column.
  struct Found {
    Account account;
    std::uint32_t rows = 0;             // In the account.
    std::uint32_t newest : 31 = 0;      // Of all.
    std::uint32_t gap_follows : 1 = 0;  // Rows after that one were dropped unread.
  };
  struct Audit {
    std::vector<std::vector<Found>> found;  // By part and stream.
    Account short_rows;
    std::vector<Placement> waiting;  // Their accounts had not got so far.
    std::size_t waiting_after_sweep = 0;
    std::set<CallId> excepted;
    Placement previous;
    std::uint64_t rows = 0;
    std::uint64_t dropped = 0;
    std::uint64_t of_lost_parts = 0;
    std::uint64_t verified = 0;
    bool closed = false;
  };

  void check_epoch(Audit& audit, const Placement& row);
  void identify(Audit& audit, const Placement& row, Bytes bytes, std::vector<std::byte>& scratch);
  // False if the row has not been acknowledged.
  bool enter(Audit& audit, const Placement& row) const;
  static void enter_acknowledged(Audit& audit, const Placement& row);
  void enter_vouched_rows(Audit& audit, std::size_t first_new);
  std::vector<bool>& vouched_blocks(RowId id);
  static Found& found(Audit& audit, std::uint32_t part, std::uint32_t stream);

  void close_waiting_rows(std::uint32_t domain);
  void close_stream(std::uint32_t domain, const Accounts& accounts, std::uint32_t stream);
  void close_short_rows(std::uint32_t domain);
  void judge_unacknowledged(const Placement& row);

  template <class... Parts>
  void accuse(Promise promise, const Placement& row, const Parts&... story);

  std::vector<const Accounts*> parts_;
  bool has_accounts_ = true;
  std::vector<Audit> audits_;
  std::recursive_mutex mutex_;  // For all that follows.
  Verdict verdict_;
  std::vector<std::vector<std::vector<bool>>> vouched_;   // By part, stream and block.
  std::map<CallId, std::set<std::uint32_t>> unanswered_;  // Found, by stream.
  std::map<CallId, std::uint32_t> spanning_;              // In how many columns a row in doubt was found.
};

}  // namespace fablock::bench
