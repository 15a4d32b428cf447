// Reads columns back for the reconciler, several at once.
#pragma once

#include "check/reconciler.hpp"
#include "run/auditor.hpp"
#include "run/board.hpp"

namespace fablock::bench {

class RowAudit {
 public:
  RowAudit(Board& board, detail::Pool& memory, std::vector<const Accounts*> parts, std::size_t threads);
  // For a part of a run, which gets the accounts at the end.
  RowAudit(Board& board, detail::Pool& memory);
  void receive(std::vector<const Accounts*> parts) { reconciler_.receive(std::move(parts)); }

  // The next rows of a column, whoever has read them. Different columns may be taken at once.
  void take(std::uint32_t domain, const Rows& rows);
  // In a mix, the time from each row's intended start until it was taken.
  const Histogram& delays() const { return delays_; }
  // Reads the columns that are filling up, and asks for their truncation.
  void keep_up();
  // Reads what these columns have so far, or as much of it as can be reached.
  void read_all(std::span<const std::uint32_t> domains);
  // Reads these columns to their ends. The load is over, so it may have more threads.
  Verdict finish(std::span<const std::uint32_t> domains, std::size_t threads);

 private:
  Result<> read(std::uint32_t domain);

  Board& board_;
  Auditor auditor_;
  Reconciler reconciler_;
  std::size_t threads_;
  std::mutex timing_;
  Histogram delays_;
};

}  // namespace fablock::bench
