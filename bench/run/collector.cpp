#include "run/collector.hpp"

#include <fmt/core.h>

namespace fablock::bench {
namespace {

using std::chrono::milliseconds;

constexpr Duration kJudgeEvery = milliseconds(100);
// Each peer dates a revocation for itself, and the earliest date may be logged a little later.
constexpr Duration kLag = milliseconds(10);
constexpr Duration kAuditAhead = milliseconds(3);  // Of a truncation in a trace.
constexpr std::size_t kLargestBatch = 1 << 18;

}  // namespace

Rules rules_for(const Plan& plan) {
  const Settings& settings = plan.settings();
  Rules rules{.peers = settings.peers,
              .domains = settings.domains,
              .longest_read = plan.longest_read(),
              .contents = !settings.accounted(),
              .deadlines = settings.simulated() && settings.lock == "fablock"};
  for (std::uint32_t peer = 0; peer < settings.peers; ++peer) {
    if (!settings.runs_here(peer)) rules.lost_peers.insert(peer);
  }
  return rules;
}

Collector::Collector(Board& board, detail::Pool* memory, Rules rules, std::function<Time()> clock,
                     std::size_t threads)
    : board_(board),
      settings_(board.settings),
      clock_(std::move(clock)),
      judges_calls_(settings_.checked() && (memory != nullptr || settings_.accounted())),
      checker_(std::move(rules)),
      unaudited_bytes_(settings_.domains),
      truncations_(board.plan.truncations()) {
  if (memory != nullptr && settings_.checked()) {
    if (settings_.accounted()) {
      row_audit_.emplace(board, *memory, std::vector{&board.accounts()}, threads);
    } else {
      auditor_.emplace(*memory);
    }
  }
  if (!settings_.history.empty()) history_.emplace(settings_.history, board.plan);
}

void Collector::add(const Event& event) {
  figures_.add(event);
  if (event.is_call() && !event.repeat)
    longest_wait_ = std::max(longest_wait_, event.granted - event.intended);
  if (history_) history_->write(event);
  if (!judges_calls_) return;
  gathering_.push_back(event);
  if (gathering_.size() == kLargestBatch) pass_batch_on(Duration::min());
  if (event.op != Op::append || !auditor_) return;

  // Whoever finds the column full then finds a good part of it audited.
  const std::uint64_t enough = board_.plan.column_bytes(event.domain) / 2;
  std::uint64_t& bytes = unaudited_bytes_[event.domain];
  const bool was_due = bytes >= enough;
  bytes += Column::footprint(event.bytes + 64 * (event.parts - 1));
  if (bytes >= enough && !was_due) filling_.push_back(event.domain);
}

Duration Collector::drain(Log& log) {
  return log.drain([&](Event event) {
    event.clock = settings_.parts == 0 ? 0 : settings_.part + 1;
    add(event);
  });
}

void Collector::collect() {
  Duration complete = now() - kLag;
  for (Log& log : board_.logs()) complete = std::min(complete, drain(log));
  for (const std::uint32_t domain : std::exchange(filling_, {})) {
    if (!audit(domain)) filling_.push_back(domain);
  }
  if (board_.loading()) audit_before_truncations();
  if (row_audit_) row_audit_->keep_up();
  // A merge starts no load here, and the times of its events are not this clock's.
  if (complete >= judged_ + kJudgeEvery && judges_calls_ && board_.loading()) pass_batch_on(complete);
  if (settings_.progress) show_progress();
}

// A truncation drops only the rows that have been audited, so that should be nearly all.
void Collector::audit_before_truncations() {
  const Duration horizon = now() - board_.signals().start.load() + kAuditAhead;
  std::set<std::uint32_t> due;
  for (; !truncations_.empty() && truncations_.front().at <= horizon;
       truncations_ = truncations_.subspan(1)) {
    for (const std::uint32_t domain : board_.plan.domains(truncations_.front())) due.insert(domain);
  }
  if (row_audit_) row_audit_->read_all(std::vector(due.begin(), due.end()));
  for (const std::uint32_t domain : due) {
    if (auditor_ && !audit(domain)) filling_.push_back(domain);
  }
}

Results Collector::finish(std::size_t threads) {
  for (Log& log : board_.logs()) drain(log);
  if (auditor_) audit_all();
  if (history_) history_->close(board_.totals());
  pass_batch_on(Duration::min());
  judge_.get();
  Verdict verdict = checker_.finish();
  if (row_audit_) verdict.add_audit(row_audit_->finish(board_.plan.all_domains(), threads));
  if (settings_.api == Api::submit) count_submits();
  return {.verdict = std::move(verdict), .figures = std::move(figures_), .totals = board_.totals()};
}

void Collector::count_submits() {
  for (const Tally& tally : board_.tallies())
    tally.add_to(figures_, board_.signals().start.load() + board_.plan.warm_up());
  for (std::uint32_t peer = 0; peer < settings_.peers; ++peer) {
    if (!settings_.runs_here(peer)) continue;
    for (std::uint32_t worker = 0; worker < settings_.workers; ++worker)
      figures_.samples.add(board_.samples(peer, worker));
    for (std::size_t kind = 0; settings_.mix && kind < figures_.mix.size(); ++kind)
      board_.tally(peer, static_cast<Kind>(kind)).add_to(figures_.mix[kind]);
  }
  figures_.crashed_calls = 0;
  for (std::uint32_t stream = 0; stream < board_.accounts().streams(); ++stream) {
    figures_.crashed_calls += board_.accounts().unanswered(stream);
  }
}

// Over a network a column costs several round trips, so many are read at once.
void Collector::audit_all() {
  const std::uint32_t at_once = settings_.networked() && !settings_.simulated() ? 64 : 1;
  const std::launch policy = at_once > 1 ? std::launch::async : std::launch::deferred;
  for (std::uint32_t first = 0; first < settings_.domains; first += at_once) {
    std::vector<std::future<Result<Reading>>> readings;
    for (std::uint32_t domain = first; domain < std::min(first + at_once, settings_.domains); ++domain) {
      readings.push_back(std::async(policy, [this, domain] { return read_column(domain); }));
    }
    for (std::uint32_t domain = first; auto& reading : readings) {
      const Duration give_up = now() + std::chrono::minutes(1);
      for (Result<> done = take_in(domain, reading.get()); done.is(Errc::unavailable); done = audit(domain)) {
        if (now() > give_up) detail::fail(Errc::unavailable, "the audit cannot reach ", settings_.fabric);
      }
      ++domain;
    }
  }
}

Result<Collector::Reading> Collector::read_column(std::uint32_t domain) {
  return detail::attempt([&] {
    Reading reading;
    reading.next =
        auditor_->read(domain, board_.plan.names()[domain], board_.column(domain).audited, reading.found);
    return reading;
  });
}

Result<> Collector::take_in(std::uint32_t domain, Result<Reading> reading) {
  unaudited_bytes_[domain] = 0;
  if (!reading) return reading.error();
  // Taken after the read, so that the calls which wrote these rows began before it.
  const Duration time = now();
  board_.column(domain).audited = reading->next;
  for (Event& event : reading->found) {
    event.called = time;
    add(event);
  }
  return {};
}

void Collector::pass_batch_on(Duration complete) {
  if (judge_.valid()) judge_.get();
  dirty_grants_ = checker_.verdict().dirty_grants;
  violations_ = checker_.verdict().violations();
  judging_.swap(gathering_);
  gathering_.clear();
  judged_ = std::max(judged_, complete);
  judge_ = std::async(std::launch::async, [this, complete] {
    for (const Event& event : judging_) checker_.add(event);
    if (complete != Duration::min()) checker_.judge_before(complete);
  });
}

void Collector::show_progress() {
  const Duration now = this->now();
  const Duration start = board_.signals().start;
  const std::int64_t seconds = (now - start) / std::chrono::seconds(1);
  if (start == Duration{} || seconds <= seconds_shown_ || now > start + board_.plan.length() + kJudgeEvery)
    return;
  seconds_shown_ = seconds;
  Totals totals = board_.totals();
  std::uint64_t appends = figures_.warm_up_appends + figures_.appends, failed = 0;
  Histogram waits;
  for (Tally& tally : board_.tallies()) {
    if (tally.committed() + tally.failed() == 0) continue;  // Most are other parts'.
    appends += tally.committed();
    failed += tally.failed();
    waits.add(tally.timed_waits());
    longest_wait_ = std::max(longest_wait_, tally.take_longest_lately());
  }
  fmt::print(stderr,
             "{:5} s {:12} appends {:5} killed {:5} paused {:5} restarted {:6} dirty {:3} violations "
             "{:6} ms longest wait {:8.1f} ms p99 {} failed\n",
             seconds, appends, totals["fault.kill"], totals["fault.pause"], totals["fault.restart"],
             dirty_grants_, violations_, std::exchange(longest_wait_, {}) / milliseconds(1),
             static_cast<double>(waits.since(waits_shown_).quantile(0.99)) / 1e6, failed);
  waits_shown_ = std::move(waits);
}

}  // namespace fablock::bench
