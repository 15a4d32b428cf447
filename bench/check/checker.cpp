#include "check/checker.hpp"

namespace fablock::bench {
namespace {

bool faults_explain(Errc error) {
  return error == Errc{} || error == Errc::timeout || error == Errc::revoked || error == Errc::unavailable;
}

}  // namespace

void Checker::add(const Event& event) {
  Verdict& verdict = findings_.verdict;
  if (event.op == Op::stored) return domains_[event.domain].rows.push_back(event);
  if (event.op == Op::unreadable) {
    return verdict.expect(false, Promise::appends, event, "the column cannot be read from ", event.position,
                          ": ", name(event.error));
  }
  if (event.op == Op::peek) {
    verdict.expect(!event.misread, Promise::order, event,
                   "a read with no lock missed a row or got a wrong one");
    verdict.reads_verified += event.answer == Answer::done && !event.misread ? 1 : 0;
  }
  if (event.truncates && event.answer == Answer::done) {
    verdict.expect(!event.misread, Promise::order, event,
                   "a truncation left other bounds than it was asked for");
  }
  if (event.error != Errc{}) {
    verdict.expect(faults_explain(event.error), Promise::errors, event, "a call failed: ", name(event.error));
  }
  if (event.op == Op::submit || event.op == Op::peek) return;
  recovery_.add(event);
  if (!event.is_call()) return;

  if (event.epoch != 0) {
    domains_[event.domain].calls.push_back(event);
  } else if (event.shared && event.answer != Answer::refused && findings_.rules.contents) {
    domains_[event.domain].contents.add_call(event);
  }
}

void Checker::judge_before(Duration time) {
  for (DomainCheck& domain : domains_) judge(domain, time);
}

const Verdict& Checker::finish() {
  judge_before(Duration::max());
  for (DomainCheck& domain : domains_) domain.contents.finish(findings_);
  recovery_.finish(findings_.rules, findings_.verdict);
  return findings_.verdict;
}

void Checker::judge(DomainCheck& domain, Duration before) {
  // Whoever got an epoch below one that was seen by then had called by then. So those are all here.
  std::uint64_t complete_through = 0;
  for (const Event& call : domain.calls) {
    if (call.granted < before) complete_through = std::max(complete_through, call.epoch);
  }
  const auto rows_end = std::ranges::find_if(domain.rows, [&](auto& row) { return row.called >= before; });
  const std::span rows(domain.rows.begin(), rows_end);
  for (const Event& row : rows) complete_through = std::max(complete_through, row.epoch);

  std::ranges::sort(domain.calls, {}, [](const Event& call) { return std::pair(call.epoch, call.position); });
  auto call = domain.calls.begin();
  for (; call != domain.calls.end() && call->epoch <= complete_through; ++call) {
    judge_grant(domain, {call, domain.calls.end()});
  }
  domain.calls.erase(domain.calls.begin(), call);

  for (const Event& row : rows) domain.contents.add_row(row, findings_);
  domain.rows.erase(domain.rows.begin(), rows_end);
}

// Judges the first of `calls`. The rest show who else was waiting.
void Checker::judge_grant(DomainCheck& domain, std::span<const Event> calls) {
  const Event& grant = calls.front();
  const Duration last_granted = domain.grants.last_granted(grant.clock);
  const bool recovering = recovery_.expects_grant(grant.domain);
  if (recovering || StandstillCheck::is_long(grant.granted - std::max(grant.called, last_granted))) {
    calls = calls.first(std::min<std::size_t>(calls.size(), findings_.rules.peers));
    const Duration waiting_since = std::max(first_called(calls), last_granted);
    if (recovering) recovery_.add_grant(grant, waiting_since, findings_.rules, findings_.verdict);
    if (StandstillCheck::is_long(grant.granted - waiting_since) && recovery_.only_waited(grant)) {
      const std::uint32_t faults = recovery_.faults_between(waiting_since, grant.granted, findings_.rules);
      domain.standstills.explain(calls, waiting_since, faults, findings_.verdict);
    }
  }
  domain.standstills.add(grant);
  domain.grants.add(grant, findings_.rules, findings_.verdict);
  if (findings_.rules.contents) domain.contents.add_call(grant);
}

Duration Checker::first_called(std::span<const Event> calls) const {
  Duration first = calls.front().called;
  for (const Event& later : calls) {
    const bool earlier = later.clock == calls.front().clock && later.called < first;
    if (earlier && recovery_.only_waited(later)) first = later.called;
  }
  return first;
}

}  // namespace fablock::bench
