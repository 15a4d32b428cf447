#include "report/summary.hpp"

#include <nlohmann/json.hpp>

namespace fablock::bench {
namespace {

using nlohmann::json;

void visit_fields(auto& results, auto&& sum, auto&& most, auto&& histogram) {
  auto& figures = results.figures;
  auto& verdict = results.verdict;
  for (auto* count : {&figures.requests,
                      &figures.acquires,
                      &figures.appends,
                      &figures.timeouts,
                      &figures.crashed_calls,
                      &figures.revoked_calls,
                      &figures.settled_by_token,
                      &figures.unsettled,
                      &verdict.appends_verified,
                      &verdict.reads_verified,
                      &verdict.doubtful_present,
                      &verdict.doubtful_absent,
                      &verdict.rows_of_lost_peers,
                      &verdict.dirty_grants,
                      &verdict.late_reclaims,
                      &figures.warm_up_appends,
                      &figures.warm_up_timeouts,
                      &figures.truncations,
                      &verdict.rows_dropped_unread,
                      &verdict.rows_unmatched}) {
    sum(*count);
  }
  for (auto& tally : verdict.tallies) sum(tally.checked), sum(tally.broken);
  // Every part hears of every revocation.
  for (auto* count : {&verdict.max_bypass, &verdict.max_bypass_from_call, &verdict.revocations}) most(*count);
  for (auto* times :
       {&figures.wait, &figures.visible, &figures.first_second, &figures.commit, &figures.accesses,
        &figures.lock_trips, &figures.append_trips, &verdict.regrant, &verdict.sweep}) {
    histogram(*times);
  }
  for (auto& stage : figures.stages) histogram(stage);
  for (auto& kind : figures.mix) histogram(kind.times), sum(kind.failed);
}

}  // namespace

json to_summary(const Results& results) {
  json fields = json::array();
  const auto put = [&](std::uint64_t count) { fields.push_back(count); };
  visit_fields(results, put, put, [&](const Histogram& times) { fields.push_back(times.counts()); });
  const auto* samples = reinterpret_cast<const std::uint8_t*>(&results.figures.samples);
  return {{"fields", fields},
          {"samples", json::binary({samples, samples + sizeof(RowSamples)})},
          {"span_ns", results.figures.span().count()},
          {"stories", results.verdict.stories},
          {"totals", results.totals}};
}

void add_summary(Results& results, const json& summary) {
  auto field = summary.at("fields").begin();
  visit_fields(
      results, [&](std::uint64_t& count) { count += field++->get<std::uint64_t>(); },
      [&](std::uint64_t& count) { count = std::max(count, field++->get<std::uint64_t>()); },
      [&](Histogram& times) {
        for (const json& entry : *field++) times.add(entry.at(0), entry.at(1));
      });
  const std::vector<std::uint8_t>& bytes = summary.at("samples").get_binary();
  RowSamples samples;
  std::copy_n(bytes.begin(), std::min(bytes.size(), sizeof samples),
              reinterpret_cast<std::uint8_t*>(&samples));
  results.figures.samples.add(samples);
  results.figures.extend_span(Duration(summary.at("span_ns").get<std::int64_t>()));
  results.verdict.add_stories(summary.at("stories"));
  add_totals(results.totals, summary.at("totals"));
}

}  // namespace fablock::bench
