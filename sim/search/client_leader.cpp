// Rows that are tied or bound to a guard, and waits that are cancelled.
#include <fmt/format.h>

#include <numeric>

#include "sim/search/stage.hpp"

namespace fablock::sim {
namespace {

constexpr Duration kLatestCancellation = std::chrono::milliseconds(600);

}  // namespace

// The rows come from threads that hold nothing.
std::shared_ptr<Client::Term> Client::begin_term(std::optional<Guard>& guard, bool tied) {
  std::vector<ColumnId> numbers(stage_.setting.columns);
  std::iota(numbers.begin(), numbers.end(), 0);
  const std::shared_ptr<Session> mine = session();
  const std::vector<Domain> domains = open_columns(numbers);
  const Domain office = open(pick_plain());
  guard = take(office, pick_deadline(), /*shared=*/stage_.setting.readers && world_.random(2) == 0);
  if (!guard) return nullptr;
  use(office, *guard);

  auto term = std::make_shared<Term>(Term{stage_.reigns.begin(office, *guard, domains), sender(*mine), tied});
  for (const Domain& domain : domains)
    term->columns.push_back(tied ? Column(domain).under(*guard) : Column(domain));
  term->calls_left = 1 + world_.random(3);
  for (std::uint64_t left = term->calls_left; left > 0; --left)
    stage_.start(*this, [this, term] { work_for(*term); });
  process_.sleep_for(Duration(world_.random(400'000) >> world_.random(6)));
  return term;
}

void Client::lead() {
  std::optional<Guard> guard;
  const std::shared_ptr<Term> term = begin_term(guard, /*tied=*/true);
  if (!guard) return;
  const auto done = [](const auto& sent) { return sent.second.done(); };
  if (succeeded(guard->unlock()) && !std::ranges::all_of(std::map(term->submissions), done))
    stage_.checker.fail("an unlock returned before a submission that was tied to it had its receipt");
}

// The guard is open throughout each call. Only an unlock that may succeed frees the rows that are still
// queued.
void Client::lead_helpers() {
  std::optional<Guard> guard;
  const std::shared_ptr<Term> term = begin_term(guard, /*tied=*/false);
  if (!guard) return;
  while (term->calls_left > 0) process_.sleep_for(std::chrono::microseconds(10));
  for (const auto& [row, submission] : term->submissions) {
    if (!submission.done() && has_access(world_, *guard)) stage_.reigns.free(term->reign, row);
  }
  succeeded(guard->unlock());
}

void Client::work_for(Term& term) {
  process_.sleep_for(Duration(world_.random(200'000) >> world_.random(8)));
  const std::vector<ColumnId> numbers =
      world_.random(4) == 0 ? pick_several(stage_.setting.columns) : std::vector{pick_column()};
  std::vector<Column> columns;
  columns.reserve(numbers.size());
  for (const ColumnId number : numbers) columns.push_back(term.columns[number]);
  const bool submits = world_.random(2) == 0;
  const bool queues = submits || numbers.size() == 1;
  const RowBook::RowId row = stage_.rows.begin(numbers, queues ? std::optional(term.sender) : std::nullopt);
  stage_.reigns.tie(term.reign, row);
  const std::vector<std::byte> contents = RowBook::contents(row);

  Receipt receipt;
  if (submits) {
    const Result<Submission> taken = submit_all(columns, std::vector<Bytes>(columns.size(), contents));
    if (taken) term.submissions.emplace(row, *taken);
    --term.calls_left;
    const Result<Receipt> ready = taken ? taken->wait() : taken.error();
    receipt = ready ? *ready : Receipt{.error = ready.error()};
  } else {
    receipt = queues ? columns.front().append(contents, pick_deadline())
                     : append_all(columns, contents, pick_deadline());
    --term.calls_left;
  }
  process_.stop_if_dead();
  const bool too_late = receipt.is(Errc::cancelled) || receipt.is(Errc::not_held);
  too_late ? stage_.rows.acknowledge(row, receipt) : conclude(row, receipt);
}

void Client::lock_until_stopped() {
  const Domain domain = open(pick_plain());
  std::stop_source stop;
  const Time stop_at = world_.now() + Duration(world_.random(100'000) >> world_.random(6));
  stage_.start(*this,
               [this, stop, stop_at]() mutable { process_.sleep_until(stop_at), stop.request_stop(); });
  Result<Guard> guard = domain.lock(stop.get_token());
  if (succeeded(guard, {Errc::cancelled})) return use_and_unlock(domain, *std::move(guard));
  const bool early = !stop.stop_requested();
  if (guard.is(Errc::cancelled) &&
      (early || world_.now() - kLatestCancellation > std::max(stop_at, held_up_until_)))
    stage_.checker.fail(fmt::format("p{} was cancelled too {}", process_.number(), early ? "early" : "late"));
}

}  // namespace fablock::sim
