// The followers of a mixed run. They hand every row to the audit while the load runs, before a limit or a
// truncation drops it.
#pragma once

#include <future>

#include "run/row_audit.hpp"

namespace fablock::bench {

class AuditFollowers {
 public:
  // Starts those that belong to this part. Each first calls `choose_cores`.
  AuditFollowers(Board& board, RowAudit& audit, const std::function<void()>& choose_cores);
  AuditFollowers(const AuditFollowers&) = delete;
  ~AuditFollowers() { stop_at_ = Time::min(); }

  // Once the last row is committed. Those that are far behind leave the rest to the audit's own reads.
  void finish(Totals& totals);

 private:
  struct Counts {
    std::uint64_t rows = 0;
    std::uint64_t overtaken = 0;
  };

  Counts follow(std::uint32_t follower) const;

  Board& board_;
  RowAudit& audit_;
  std::atomic<Time> stop_at_ = Time::max();
  std::vector<std::future<Counts>> followers_;
};

}  // namespace fablock::bench
