#include "cli/report_json.hpp"

#include <cmath>

namespace fablock::cli {
namespace {

using namespace inspect;

constexpr std::size_t kHottest = 10;

std::int64_t milliseconds(Duration duration) { return duration / std::chrono::milliseconds(1); }
double rounded(double rate) { return std::round(rate * 10) / 10; }
Json unless_empty(const std::string& text) { return text.empty() ? Json() : Json(text); }

template <class Items, class Convert>
Json array(const Items& items, Convert convert) {
  Json result = Json::array();
  for (const auto& item : items) result.push_back(convert(item));
  return result;
}

Json party_json(const Party& party) {
  Json json = to_json(party.who);
  json["for_ms"] = party.age ? Json(milliseconds(*party.age)) : Json();
  return json;
}

Json domain_json(const DomainReport& domain) {
  Json json;
  json["name"] = domain.entry.name;
  json["dataset"] = domain.entry.dataset;
  json["state"] = domain.state();
  json["dirty"] = domain.dirty;
  json["epoch"] = domain.epoch;
  json["size_bytes"] = domain.entry.extent.size;
  json["row_bytes"] = domain.row_bytes;
  json["grants_per_s"] = rounded(domain.grants_per_s);
  json["holder"] = domain.holder ? party_json(*domain.holder) : Json();
  json["readers"] = array(domain.readers, party_json);
  json["waiters"] = array(domain.waiters, party_json);
  return json;
}

Json hot_json(const DomainReport* domain) {
  return {{"name", domain->entry.name},
          {"grants_per_s", rounded(domain->grants_per_s)},
          {"epoch", domain->epoch}};
}

Json peer_json(const PeerReport& peer) {
  Json json = to_json(peer.who);
  json.update({{"version", version_text(peer.version)},
               {"up_ms", milliseconds(peer.age)},
               {"last_heartbeat_ms", milliseconds(peer.silence)},
               {"last_heartbeat_is_lower_bound", !peer.heard},
               {"holds", peer.holds},
               {"waits", peer.waits},
               {"queued_threads", peer.queue.threads},
               {"unfreezable_work", peer.unfreezable_work},
               {"stray_work", peer.stray_work},
               {"revocation_held_up", unless_empty(peer.obstacle)}});
  return json;
}

Json office_json(const OfficeReport& office) {
  Json holder;
  if (office.holder) {
    holder = to_json(*office.holder);
    holder["rank"] = name(office.term.rank);
    if (is_office_seat(office.holder->seat)) holder["seat"] = nullptr;
  }
  const StewardCounts counts = office.counts.value_or(StewardCounts{});
  return {{"stripe", office.map.stripe()},
          {"shard", office.map.shard()},
          {"state", office.state()},
          {"term", office.term.number},
          {"holder", holder},
          {"columns", office.columns},
          {"rows", counts.rows},
          {"bounces", counts.bounces},
          {"rows_per_s", rounded(office.rows_per_s)},
          {"passes_per_s", rounded(office.passes_per_s)}};
}

// Past the last bound, it gives that bound.
Json p99_json(const TimeBuckets& buckets) {
  return buckets.count() == 0 ? Json()
                              : Json(milliseconds(std::min(buckets.p99(), TimeBuckets::kBounds.back())));
}

Json slow_stripe_json(const OfficeReport* office) {
  const StewardDelays& recent = office->recent.value();
  return {{"stripe", office->map.stripe()},
          {"judged_p99_ms", p99_json(recent.judged)},
          {"committed_p99_ms", p99_json(recent.committed)},
          {"locked_out_p99_ms", p99_json(recent.locked_out)}};
}

Json slow_column_json(const SlowDomain& column) {
  return {{"name", column.first->entry.name}, {"waited_ms", milliseconds(column.second)}};
}

Json revocation_json(const RevocationReport& revocation) {
  Json json = to_json(revocation.victim);
  json.update({{"by_seat", revocation.by ? Json(*revocation.by) : Json()},
               {"cause", name(revocation.cause)},
               {"reclaimed", revocation.swept}});
  return json;
}

Json disk_json(const DiskUse& disk) {
  const std::map<SecondMark, Json> marks{
      {SecondMark::apart, "apart"}, {SecondMark::same_disk, "same_disk"}, {SecondMark::not_kept, "not_kept"}};
  return {{"file_bytes", disk.file_bytes()},
          {"second_mark", marks.contains(disk.second_mark) ? marks.at(disk.second_mark) : Json()},
          {"free_bytes", disk.free_bytes == DiskUse::kUnlimited ? Json() : Json(disk.free_bytes)}};
}

Json totals_json(const Report& report) {
  const Totals& totals = report.totals;
  return {{"peers", report.peers.size()},
          {"domains", totals.domains},
          {"held", totals.held},
          {"delegated", totals.delegated},
          {"readers", totals.readers},
          {"waiters", totals.waiters},
          {"dirty", totals.dirty},
          {"damaged", totals.damaged},
          {"allocated_bytes", totals.allocated_bytes},
          {"free_bytes", report.space.free_bytes},
          {"largest_free_bytes", report.space.largest_free_bytes},
          {"row_bytes", totals.row_bytes},
          {"grants_per_s", rounded(totals.grants_per_s)}};
}

}  // namespace

Json to_json(const Who& who) {
  return {{"seat", who.seat},
          {"life", who.life},
          {"host", who.occupant ? Json(who.occupant->host) : Json()},
          {"pid", who.occupant ? Json(who.occupant->process.number) : Json()}};
}

Json to_json(const std::string& region, const Report& report, bool all) {
  Json json{{"region", region},
            {"fabric", name(report.backend)},
            {"size_bytes", report.geometry.size},
            {"max_peers", report.geometry.seats},
            {"max_domains", report.geometry.domains},
            {"dead_after_ms", milliseconds(report.geometry.dead_after)},
            {"offers", report.has_offers},
            {"sampled_ms", milliseconds(report.sampled)},
            {"totals", totals_json(report)},
            {"disks", array(report.space.disks, disk_json)},
            {"peers", array(report.peers, peer_json)},
            {"offices", array(report.offices, office_json)},
            {"slowest_stripes", array(slowest_stripes(report), slow_stripe_json)},
            {"slowest_columns", array(slowest_columns(report), slow_column_json)},
            {"revocations", array(report.revocations, revocation_json)},
            {"hottest", array(hottest(report, kHottest), hot_json)}};
  Json& domains = json["domains"] = Json::array();
  for (const DomainReport& domain : report.domains) {
    if (all || domain.notable()) domains.push_back(domain_json(domain));
  }
  return json;
}

}  // namespace fablock::cli
