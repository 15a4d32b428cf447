#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "report/report.hpp"

namespace fablock::bench {
namespace {

using Json = nlohmann::ordered_json;

// Replaces each {/path} with that part of the report.
std::string fill(std::string_view pattern, const Json& report) {
  std::string text;
  for (std::size_t open = 0; (open = pattern.find('{')) != std::string_view::npos;) {
    const std::size_t close = pattern.find('}');
    const Json& value =
        report.at(Json::json_pointer(std::string(pattern.substr(open + 1, close - open - 1))));
    text += pattern.substr(0, open);
    if (value.is_number_float()) {
      const double number = value;
      text += fmt::format("{:.{}f}", number, number < 100 ? 2 : 0);
    } else if (value.is_object()) {
      const char* comma = "";
      for (const auto& item : value.items()) {
        text += fmt::format("{}{} {}", std::exchange(comma, ", "), item.key(), item.value().dump());
      }
    } else {
      text += value.is_string() ? value.get<std::string>() : value.is_null() ? "n/a" : value.dump();
    }
    pattern.remove_prefix(close + 1);
  }
  return text.append(pattern);
}

constexpr std::string_view kFigures =
    R"({/api} with {/lock} on {/fabric} ({/profile}): {/peers} peers x {/workers} workers, {/domains} domains, {/seconds} s

  Rate          {/appends_per_s} appends/s in {/grants_per_s} grants/s, {/offers} offers, {/timeouts} timeouts
  Commit, us    p50 {/commit_p50_us}, p99 {/commit_p99_us}, p99.9 {/commit_p999_us}, max {/commit_max_us}
)";
constexpr std::string_view kVisible =
    "  Visible, us   p50 {/visible_p50_us}, p99 {/visible_p99_us}, of {/followed_rows} rows\n";
constexpr std::string_view kMix = "  Mix, p99 us   {/mix_p99_us}\n";
constexpr std::string_view kRowsPhases =
    "  At p50, us    {/phases_at_p50_us}\n  At p99, us    {/phases_at_p99_us}\n";
constexpr std::string_view kWarmUp =
    "  Warm-up       {/warm_up} s, {/warm_up_timeouts} timeouts; p99 {/first_second_p99_us} us in the first "
    "second\n";
constexpr std::string_view kProcessor =
    "  Processor     {/cpu_us_per_append} us an append in the peers, {/total_cpu_us_per_append} in all\n";
constexpr std::string_view kStewards =
    "  Stewards      those beside the leaders carried {/steward_percent}% of the rows\n";
constexpr std::string_view kDisk =
    "  Disk          {/file_system}; the longest sync took {/longest_sync_ms} ms\n";
constexpr std::string_view kLocking =
    R"(  Wait, us      p50 {/wait_p50_us}, p99 {/wait_p99_us}, p99.9 {/wait_p999_us}, max {/wait_max_us}
  In lock(), us p50 {/lock_p50_us}, p99 {/lock_p99_us}
  At p50, us    {/stages_at_p50_us}
  At p99, us    {/stages_at_p99_us}
  Accesses      {/accesses_per_acquire} an acquire, {/accesses_per_reacquire} a re-acquire; {/repairs} repairs
)";
constexpr std::string_view kFootprint =
    R"(  Each peer     {/heartbeat_cpu_percent}% of a core in the background, {/private_mb_per_peer} MB private
  Table         {/table_mb} MB
)";
constexpr std::string_view kNetwork =
    "  Round trips   {/round_trips_per_acquire} an acquire, {/round_trips_per_append} a whole append\n";
constexpr std::string_view kShim = "  Shim          {/hazards}\n";
constexpr std::string_view kFaults = R"(  Faults        {/faults}
  Recovery      {/revocations} revocations, {/crashed_calls} calls lost with their peers,
                {/dirty_grants} dirty grants
)";
constexpr std::string_view kOutage = "  Outage        {/outage_max_ms} ms at the longest\n";
constexpr std::string_view kPromises = R"(
  1. No two owners, and no revoked write lands
     {/promises/exclusion/checked} checks, {/promises/exclusion/broken} broken
  2. Epochs rise, and the next owner sees every flushed write
     {/promises/order/checked} checks, {/promises/order/broken} broken
  3. After a crash mid-section, the next owner is told dirty
     {/promises/dirty/checked} checks, {/promises/dirty/broken} broken
  4. A revoked holder's domains are reclaimed within 250 ms
     {/promises/reclaim/checked} checks, {/late_reclaims} late; the longest took {/reclaim_max_ms} ms
  5. A waiter is granted after at most {/peers} others
     {/promises/bypass/checked} checks, {/promises/bypass/broken} broken; the most was {/max_bypass}

{/appends_verified} appends verified, {/violations} violations
)";

}  // namespace

std::string to_text(const Json& report) {
  std::string text = fill(kFigures, report);
  if (report.at("api") != "submit") text += fill(kLocking, report);
  if (!report.at("phases_at_p50_us").is_null()) text += fill(kRowsPhases, report);
  if (report.at("mix")) text += fill(kMix, report);
  if (report.at("followers") != 0) text += fill(kVisible, report);
  if (report.at("warm_up") != 0) text += fill(kWarmUp, report);
  if (!report.at("servers").is_null() && report.at("fabric") != "sim") text += fill(kProcessor, report);
  if (!report.at("steward_percent").is_null()) text += fill(kStewards, report);
  if (!report.at("longest_sync_ms").is_null()) text += fill(kDisk, report);
  text += fill(kFootprint, report);
  if (!report.at("direct")) text += fill(report.at("servers").is_null() ? kShim : kNetwork, report);
  text += fill(kFaults, report);
  const bool submits = report.at("api") == "submit";
  if (!submits) text += fill(kOutage, report);
  if (!report.at("standstills").empty()) text += fill("  Standstills   {/standstills}\n", report);
  text += report.at("checked") ? fill(kPromises, report) : "\nNothing was checked.\n";
  if (submits)
    text += "A submit shows no grant, so 3 and 5 are checked only on calls of lock(): try --api lock.\n";
  if (report.at("lost_peers") != 0) {
    text += fill("{/lost_peers} peers left no whole history, so the dirty notice was not checked.\n", report);
  }
  if (report.at("rows_dropped_unread") != 0) {
    text += fill(
        "Retention took {/rows_dropped_unread} rows unread, so {/rows_unmatched} others were not matched "
        "with receipts.\n",
        report);
  }
  for (const Json& story : report.at("first_violations")) text += "  " + story.get<std::string>() + "\n";
  return text;
}

}  // namespace fablock::bench
