#include "report/figures.hpp"

namespace fablock::bench {

void Figures::add(const Event& event) {
  if (event.op == Op::submit) unsettled += event.answer == Answer::unknown ? 1 : 0;
  if (event.op == Op::peek) add_wait(event, event.ended, event.answer == Answer::done);
  if (!event.is_call() || event.part != 0) return;
  crashed_calls += event.answer == Answer::crashed ? 1 : 0;
  revoked_calls += event.error == Errc::revoked ? 1 : 0;
  settled_by_token += event.settled ? 1 : 0;
  unsettled += event.answer == Answer::unknown ? 1 : 0;
  truncations += event.truncates && event.answer == Answer::done ? 1 : 0;
  if (event.of_mix) return;
  (event.warm_up ? warm_up_appends : appends) +=
      event.op == Op::append && event.answer == Answer::done ? 1 : 0;
  if (event.op == Op::append && event.last_try && !event.warm_up) commit.add(event.ended - event.intended);
  if (event.repeat) return;

  const bool granted = event.epoch != 0 || (event.shared && event.settled);
  if (!granted && event.answer == Answer::crashed) return;
  add_wait(event, granted ? event.granted : event.ended, granted);
  if (granted && !event.warm_up) add_passage(event);
}

void Figures::add_wait(const Event& request, Duration ended, bool served) {
  if (request.first_second) first_second.add(ended - request.intended);
  (request.warm_up ? warm_up_timeouts : timeouts) += served ? 0 : 1;
  if (request.warm_up) return;
  ++requests;
  wait.add(ended - request.intended);
}

void Figures::add_submits(const Histogram& times, std::uint64_t committed, std::uint64_t failed,
                          Duration span) {
  requests += committed + failed;
  appends += committed;
  timeouts += failed;
  wait.add(times);
  commit.add(times);
  extend_span(span);
}

void Figures::add_passage(const Event& call) {
  acquires += call.shared ? 0 : call.parts;
  auto& [first, last] = spans_.try_emplace(call.clock, call.intended, call.granted).first->second;
  first = std::min(first, call.intended);
  last = std::max(last, call.granted);
  if (call.answer != Answer::done) return;

  const std::array<Duration, kStages> taken{call.called - call.intended, call.granted - call.called,
                                            call.written - call.granted, call.ended - call.unlocking};
  const std::size_t bucket = Histogram::bucket_of((call.granted - call.intended).count());
  if (bucket >= bands_.size()) bands_.resize(bucket + 1);
  ++bands_[bucket].count;
  for (std::size_t stage = 0; stage < kStages; ++stage) {
    stages[stage].add(taken[stage]);
    bands_[bucket].sums[stage] += static_cast<double>(taken[stage].count());
  }
  if (call.parts > 1) return;
  accesses.add(call.accesses);
  if (!call.shared) lock_trips.add(call.lock_trips);
  if (call.op == Op::append) append_trips.add(call.trips);
}

Duration Figures::span() const {
  Duration longest = longest_span_;
  for (const auto& [clock, span] : spans_) longest = std::max(longest, span.second - span.first);
  return longest;
}

Figures::Stages Figures::stages_between(double low, double high) const {
  Band all;
  const std::size_t end = std::min(bands_.size(), Histogram::bucket_of(wait.quantile(high)) + 1);
  for (std::size_t bucket = Histogram::bucket_of(wait.quantile(low)); bucket < end; ++bucket) {
    all.count += bands_[bucket].count;
    for (std::size_t stage = 0; stage < kStages; ++stage) all.sums[stage] += bands_[bucket].sums[stage];
  }
  for (double& sum : all.sums) sum /= static_cast<double>(std::max<std::uint64_t>(all.count, 1));
  return all.sums;
}

}  // namespace fablock::bench
