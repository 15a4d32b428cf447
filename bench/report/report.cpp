#include "report/report.hpp"

#include <nlohmann/json.hpp>

#include "load/mix.hpp"

namespace fablock::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array<const char*, Figures::kStages> kStageNames{"queued", "lock", "append", "unlock"};

double rounded(double value) { return std::round(value * 1000) / 1000; }
double microseconds(double nanoseconds) { return rounded(nanoseconds / 1e3); }
double milliseconds(double nanoseconds) { return rounded(nanoseconds / 1e6); }

// Null where there was nothing to measure.
Json median(const Histogram& values) { return values.count() == 0 ? Json() : Json(values.quantile(0.5)); }

std::uint64_t total(const Results& results, const std::string& name) {
  const auto found = results.totals.find(name);
  return found == results.totals.end() ? 0 : found->second;
}

Json describe(const Settings& settings, const Results& results) {
  constexpr std::array kProfileNames{"", "serial", "overlapped", "free"};
  return {
      {"fabric", settings.fabric},
      {"lock", settings.lock},
      {"api", kApiNames.at(static_cast<std::size_t>(settings.api))},
      {"profile", settings.direct ? "direct" : kProfileNames.at(static_cast<std::size_t>(settings.profile))},
      {"direct", settings.direct},
      {"peers", settings.peers},
      {"workers", settings.workers},
      {"domains", settings.domains - settings.new_columns},
      {"mix", settings.mix},
      {"seconds", settings.seconds},
      {"warm_up", settings.warm_up},
      {"seed", settings.seed},
      {"servers", settings.networked() ? Json(settings.stripes) : Json()},
      {"mirrors", settings.networked() ? Json(settings.mirrors) : Json()},
      {"durable", settings.durable},
      {"file_system", results.file_system.empty() ? Json() : Json(results.file_system)},
      {"busy", settings.busy},
      // A part with a history is checked when it is merged.
      {"checked", settings.checked() && (settings.parts == 0 || settings.accounted())}};
}

Json speed(const Settings& settings, const Results& results) {
  const Figures& figures = results.figures;
  // Rows that share a grant are appends, and the grant is one acquire.
  const std::uint64_t acquires = figures.acquires + total(results, "append_grants");
  const double seconds =
      std::max({settings.seconds, std::chrono::duration<double>(figures.span()).count(), 1e-9});
  Json json{{"acquires_per_s", std::round(acquires / seconds)},
            {"acquires", acquires},
            {"requests", figures.requests},
            {"timeouts", figures.timeouts},
            {"wait_p50_us", microseconds(figures.wait.quantile(0.5))},
            {"wait_p99_us", microseconds(figures.wait.quantile(0.99))},
            {"wait_p999_us", microseconds(figures.wait.quantile(0.999))},
            {"wait_max_us", microseconds(figures.wait.max())}};
  json.update({{"appends_per_s", std::round(figures.appends / seconds)},
               {"appends", figures.appends},
               {"grants_per_s", std::round(acquires / seconds)},
               {"offers", total(results, "offers")},
               {"commit_p50_us", microseconds(figures.commit.quantile(0.5))},
               {"commit_p99_us", microseconds(figures.commit.quantile(0.99))},
               {"commit_p999_us", microseconds(figures.commit.quantile(0.999))},
               {"commit_max_us", microseconds(figures.commit.max())},
               {"first_second_p99_us", microseconds(figures.first_second.quantile(0.99))},
               {"sources", settings.sources},
               {"followers", settings.mix ? kFollowersOfAMix : settings.followers},
               {"visible_p50_us", microseconds(figures.visible.quantile(0.5))},
               {"visible_p99_us", microseconds(figures.visible.quantile(0.99))},
               {"followed_rows", total(results, "followed_rows")},
               {"followed_rows_timed", figures.visible.count()},
               {"followers_overtaken", total(results, "followers_overtaken")},
               {"followers_cpu_s", rounded(total(results, "followers_cpu_ns") / 1e9)},
               {"warm_up_appends", figures.warm_up_appends},
               {"warm_up_timeouts", figures.warm_up_timeouts},
               {"truncations", figures.truncations},
               {"truncated_mb", rounded(total(results, "truncated_bytes") / 1e6)}});
  const Figures::Stages typical = figures.stages_between(0.45, 0.55);
  const Figures::Stages tail = figures.stages_between(0.985, 0.995);
  Json where;
  for (std::size_t stage = 0; stage < Figures::kStages; ++stage) {
    const std::string name = kStageNames[stage];
    json[name + "_p50_us"] = microseconds(figures.stages[stage].quantile(0.5));
    json[name + "_p99_us"] = microseconds(figures.stages[stage].quantile(0.99));
    where["stages_at_p50_us"][name] = microseconds(typical[stage]);
    where["stages_at_p99_us"][name] = microseconds(tail[stage]);
  }
  json.update(where);
  return json;
}

Json phases(const RowSamples& samples, double share) {
  Json means;
  const std::optional<RowSamples::Phases> phases = samples.phases_at(share);
  for (std::size_t phase = 0; phases && phase < phases->size(); ++phase)
    means[RowSamples::kPhaseNames[phase]] = microseconds((*phases)[phase].count());
  return means;
}

Json sampled_rows(const RowSamples& samples) {
  Json stripes = Json::array();
  for (const Duration wait : samples.stripes_at(0.99)) stripes.push_back(microseconds(wait.count()));
  return {{"phases_at_p50_us", phases(samples, 0.5)},
          {"phases_at_p99_us", phases(samples, 0.99)},
          {"stripes_p99_us", stripes}};
}

Json mix(const Settings& settings, const Figures& figures) {
  Json json{{"mix_p50_us", {}}, {"mix_p99_us", {}}, {"mix_calls", {}}, {"mix_timeouts", {}}};
  for (std::size_t kind = 0; settings.mix && kind < kKindsOfAMix.size(); ++kind) {
    const auto& [times, failed] = figures.mix[kind];
    json["mix_p50_us"][kKindsOfAMix[kind]] = microseconds(times.quantile(0.5));
    json["mix_p99_us"][kKindsOfAMix[kind]] = microseconds(times.quantile(0.99));
    json["mix_calls"][kKindsOfAMix[kind]] = times.count();
    json["mix_timeouts"][kKindsOfAMix[kind]] = failed;
  }
  return json;
}

Json costs(const Settings& settings, const Results& results) {
  const Figures& figures = results.figures;
  const double loaded = std::max<double>(total(results, "loaded_ns"), 1);
  const double processor = total(results, "processor_ns");
  const double ticks = std::max<double>(total(results, "machine_ticks"), 1);
  const double appends = std::max<double>(figures.appends, 1);
  const std::uint64_t private_bytes = total(results, "private_bytes");
  const double all_processors =
      processor + total(results, "server_processor_ns") + total(results, "steward_processor_ns");
  const double carried = total(results, "steward_rows") / (appends + figures.warm_up_appends);
  const auto longest = [&](const char* name) {
    return settings.starts_servers() && settings.durable ? Json(milliseconds(total(results, name))) : Json();
  };
  return {{"accesses_per_acquire", figures.accesses.quantile(0.5)},
          {"accesses_per_acquire_mean", rounded(figures.accesses.mean())},
          {"accesses_per_reacquire", median(results.verdict.reacquire_accesses)},
          {"accesses_per_challenge", median(results.verdict.challenger_accesses)},
          {"round_trips_per_acquire", settings.networked() ? median(figures.lock_trips) : Json()},
          {"round_trips_per_append", settings.networked() ? median(figures.append_trips) : Json()},
          {"cpu_us_per_append", settings.simulated() ? Json() : Json(microseconds(processor / appends))},
          {"total_cpu_us_per_append",
           settings.makes_region() ? Json(microseconds(all_processors / appends)) : Json()},
          {"steward_cpu_us_per_append",
           settings.starts_stewards() ? Json(microseconds(total(results, "steward_processor_ns") / appends))
                                      : Json()},
          {"disk_bytes_per_row",
           settings.starts_servers() && settings.durable
               ? Json(rounded(total(results, "server_written_bytes") / appends / settings.mirrors))
               : Json()},
          {"answer_bytes_per_row", settings.networked() && !settings.simulated()
                                       ? Json(rounded(total(results, "received_bytes") / appends))
                                       : Json()},
          {"steward_percent", settings.starts_stewards() ? Json(rounded(100 * carried)) : Json()},
          {"longest_sync_ms", longest("longest_sync_ns")},
          {"longest_log_sync_ms", longest("longest_log_sync_ns")},
          {"steal_percent", rounded(100 * total(results, "stolen_ticks") / ticks)},
          {"repairs", total(results, "repair.began")},
          {"heartbeat_cpu_percent", rounded(100 * total(results, "background_ns") / loaded)},
          {"private_mb_per_peer", private_bytes == 0 ? Json() : Json(rounded(private_bytes / 1e6))},
          {"table_mb", rounded(results.table_bytes / 1e6)}};
}

Json untimed(const Settings& settings, const Results& results) {
  Json seconds;
  for (const std::string_view phase : settings.simulated() ? std::span<const std::string_view>() : kPhases) {
    const bool of_each_peer = phase == "join" || phase == "open" || phase == "map";
    seconds[std::string(phase)] =
        rounded(total(results, std::string(phase) + "_ns") / 1e9 / (of_each_peer ? settings.peers : 1));
  }
  return {{"untimed_s", seconds}};
}

Json recovery(const Results& results) {
  const Verdict& verdict = results.verdict;
  Json outages = Json::object();
  std::uint64_t longest = 0;
  for (const auto& [kind, times] : verdict.outage) {
    outages[kind] = {{"count", times.count()},
                     {"p50_ms", milliseconds(times.quantile(0.5))},
                     {"max_ms", milliseconds(times.max())}};
    longest = std::max(longest, times.max());
  }
  return {{"revocations", verdict.revocations},
          {"fenced_peers", total(results, "fenced_peers")},
          {"fenced_in_set_up", total(results, "fenced_in_set_up")},
          {"dirty_grants", verdict.dirty_grants},
          {"reclaim_max_ms", milliseconds(std::max(verdict.regrant.max(), verdict.sweep.max()))},
          {"regrant_p50_ms", milliseconds(verdict.regrant.quantile(0.5))},
          {"regrant_max_ms", milliseconds(verdict.regrant.max())},
          {"sweeps_timed", verdict.sweep.count()},
          {"sweep_p50_ms", milliseconds(verdict.sweep.quantile(0.5))},
          {"sweep_max_ms", milliseconds(verdict.sweep.max())},
          {"late_reclaims", verdict.late_reclaims},
          {"outage_max_ms", milliseconds(longest)},
          {"outages", outages},
          {"crashed_calls", results.figures.crashed_calls},
          {"revoked_calls", results.figures.revoked_calls},
          {"settled_by_token", results.figures.settled_by_token},
          {"unsettled", results.figures.unsettled}};
}

Json standstills(const Verdict& verdict) {
  Json longest = Json::array();
  for (const Standstill& each : verdict.longest_standstills) {
    longest.push_back({{"ms", milliseconds(each.length.count())},
                       {"cause", each.cause},
                       {"at_ms", milliseconds(each.since.count())},
                       {"domain", each.domain},
                       {"epoch", each.epoch},
                       {"faults", each.faults},
                       {"held_ms", milliseconds(each.held.count())},
                       {"heir_absent_ms", milliseconds(each.heir_absent.count())},
                       {"waiter_absent_ms", milliseconds(each.waiter_absent.count())}});
  }
  return {{"standstills", verdict.standstills}, {"longest_standstills", longest}};
}

Json checks(const Results& results) {
  const Verdict& verdict = results.verdict;
  Json promises;
  for (std::size_t promise = 0; promise < kPromiseNames.size(); ++promise) {
    promises[kPromiseNames[promise]] = {{"checked", verdict.tallies[promise].checked},
                                        {"broken", verdict.tallies[promise].broken}};
  }
  return {{"appends_verified", verdict.appends_verified},
          {"reads_verified", verdict.reads_verified},
          {"doubtful_present", verdict.doubtful_present},
          {"doubtful_absent", verdict.doubtful_absent},
          {"lost_peers", total(results, "lost_peers")},
          {"rows_of_lost_peers", verdict.rows_of_lost_peers},
          {"rows_dropped_unread", verdict.rows_dropped_unread},
          {"rows_unmatched", verdict.rows_unmatched},
          {"max_bypass", verdict.max_bypass},
          {"max_bypass_from_call", verdict.max_bypass_from_call},
          {"violations", verdict.violations()},
          {"promises", promises},
          {"first_violations", verdict.stories}};
}

Json happenings(const Results& results) {
  Json json{{"faults", {{"kill", 0}, {"pause", 0}, {"restart", 0}, {"server", 0}}},
            {"marks", Json::object()}};
  for (const auto& [name, count] : results.totals) {
    if (name.starts_with("fault.")) {
      json["faults"][name.substr(name.find('.') + 1)] = count;
    } else if (name.find('.') != std::string::npos) {
      json["marks"][name] = count;
    }
  }
  for (std::size_t hazard = 0; hazard < results.hazards.size(); ++hazard) {
    json["hazards"][detail::kHazardNames[hazard]] = results.hazards[hazard];
  }
  return json;
}

}  // namespace

void add_totals(Totals& totals, const Totals& more) {
  for (const auto& [name, count] : more) {
    const bool of_each_part = name == "private_bytes" || name == "plan_ns" || name == "start_ns";
    totals[name] = of_each_part ? std::max(totals[name], count) : totals[name] + count;
  }
}

Json to_json(const Settings& settings, const Results& results) {
  Json report = describe(settings, results);
  for (const Json& section :
       {speed(settings, results), sampled_rows(results.figures.samples), mix(settings, results.figures),
        costs(settings, results), untimed(settings, results), recovery(results), standstills(results.verdict),
        checks(results), happenings(results)}) {
    report.update(section);
  }
  return report;
}

}  // namespace fablock::bench
