// Takes the events of a run to the checker, the figures and the history, and audits the columns.
#pragma once

#include <future>

#include "check/checker.hpp"
#include "report/history.hpp"
#include "report/report.hpp"
#include "run/row_audit.hpp"

namespace fablock::bench {

class Collector {
 public:
  // Without `memory` it only measures and writes the history.
  Collector(Board& board, detail::Pool* memory, Rules rules, std::function<Time()> clock,
            std::size_t threads = 1);

  void add(const Event& event);
  // Empties one log.
  Duration drain(Log& log);
  // Empties every log, audits the columns that are filling up, and judges what it can.
  void collect();
  // Audits every column to its end.
  Results finish(std::size_t threads = 1);

 private:
  Duration now() const { return clock_() - board_.origin; }
  struct Reading {
    std::vector<Event> found;
    Position next = 0;
  };

  void audit_before_truncations();
  void count_submits();
  void audit_all();
  Result<> audit(std::uint32_t domain) { return take_in(domain, read_column(domain)); }
  Result<Reading> read_column(std::uint32_t domain);
  Result<> take_in(std::uint32_t domain, Result<Reading> reading);
  void pass_batch_on(Duration complete);
  void show_progress();

  Board& board_;
  const Settings& settings_;
  std::function<Time()> clock_;
  bool judges_calls_;
  // A run that is checked here has one of these two.
  std::optional<Auditor> auditor_;
  std::optional<RowAudit> row_audit_;
  Checker checker_;
  Figures figures_;
  std::optional<HistoryWriter> history_;
  std::vector<std::uint64_t> unaudited_bytes_;
  std::vector<std::uint32_t> filling_;
  std::span<const Request> truncations_;  // Those of the trace that are still to be prepared for.

  // The checker works through one batch on a thread of its own, while the next is gathered.
  std::vector<Event> gathering_;
  std::vector<Event> judging_;
  Duration judged_{};
  std::uint64_t dirty_grants_ = 0;  // These two are as of the batch before.
  std::uint64_t violations_ = 0;
  std::int64_t seconds_shown_ = 0;
  Histogram waits_shown_;
  Duration longest_wait_{};  // Since the last line of progress.
  std::future<void> judge_;
};

Rules rules_for(const Plan& plan);

}  // namespace fablock::bench
