#include "load/plan.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "column/frame.hpp"
#include "fablock/column.hpp"
#include "fabric/direct/host_board.hpp"
#include "load/mix.hpp"
#include "load/row.hpp"
#include "platform/fail.hpp"

namespace fablock::bench {
namespace {

constexpr std::uint64_t kPageBytes = 4096;
constexpr std::uint64_t kFewestRows = 8;  // The audit of a half-full column then leaves room to go on.
// A cold column would otherwise be truncated after every few rows, and each truncation takes the lock.
constexpr double kSpareRowsForSubmits = 512;
constexpr std::size_t kGuideStepsOfADomain = 8;  // With fewer, the search in a step costs a wrong branch.
constexpr double kDeviations = 8;                // By which chance never exceeds the mean.
constexpr double kLargestReplayedColumn = 64 << 20;

std::uint32_t peers_of_a_host(const Settings& settings) {
  return settings.direct ? std::max(2U, (settings.peers + detail::kMaxHosts - 1) / detail::kMaxHosts) : 2;
}

}  // namespace

std::string host_of(const Settings& settings, std::uint32_t peer) {
  return "host-" + std::to_string(peer / peers_of_a_host(settings));
}

Plan::Plan(Settings settings) : settings_(std::move(settings)) {
  if (settings_.trace.empty()) {
    generate();
  } else {
    replay();
  }
}

void Plan::generate() {
  const double seconds = settings_.warm_up + settings_.seconds;
  trace_.length = from_seconds(seconds);
  const auto [doubled_from, doubled_to] = settings_.doubled;
  if (doubled_from > doubled_to || doubled_to > seconds)
    detail::fail(Errc::invalid_argument, "--double needs two seconds in order, within the load's ", seconds);
  const double seconds_of_rows = seconds + doubled_to - doubled_from;
  for (std::uint32_t peer = 1; settings_.kill_half_at != 0 && peer < settings_.peers; peer += 2)
    trace_.faults.push_back(
        {.at = from_seconds(settings_.kill_half_at), .peer = peer, .fault = Fault::restart});
  std::vector<double> weights;
  for (std::uint32_t domain = 0; domain < settings_.domains; ++domain) {
    trace_.names.push_back("column/" + std::to_string(domain));
    trace_.domain_lists.push_back(domain);
    weights.push_back(std::pow(domain + 1, -settings_.zipf));
  }
  std::partial_sum(weights.begin(), weights.end(), std::back_inserter(popularity_));
  guide_.resize(kGuideStepsOfADomain * std::bit_ceil(settings_.domains));  // So that the steps are exact.
  for (std::size_t step = 0; step < guide_.size(); ++step) {
    const double reached =
        static_cast<double>(step) / static_cast<double>(guide_.size()) * popularity_.back();
    guide_[step] = std::ranges::lower_bound(popularity_, reached) - popularity_.begin();
  }

  if (settings_.mix)
    add_mix(
        settings_, [&](double fraction) { return domain_at(fraction); }, trace_);
  settings_.new_columns = trace_.names.size() - settings_.domains;
  settings_.domains = trace_.names.size();
  weights.resize(settings_.domains);
  const std::vector<Requested> mixed = survey_requests();

  const std::size_t stamp_bytes = settings_.sources ? sizeof(detail::SourceStamp) : 0;
  const auto row = static_cast<double>(Column::footprint(settings_.bytes + stamp_bytes));
  // A backlog that ends in a burst would overflow a short column, so these are recycled only in a long run.
  const bool all_fit = !settings_.consume && settings_.rate * seconds_of_rows * row <= settings_.room_bytes;
  for (std::uint32_t domain = 0; domain < settings_.domains; ++domain) {
    const double rate =
        settings_.rate * weights[domain] / popularity_.back() + mixed[domain].bytes / row / seconds;
    const double all = rate * seconds_of_rows;
    const double enough = all + kDeviations * std::sqrt(all) + kFewestRows;
    const double for_submits =
        all_fit ? enough : std::min(enough, rate * settings_.kept_seconds + kSpareRowsForSubmits);
    const double wanted = settings_.api == Api::submit && !settings_.retain
                              ? for_submits
                              : std::min(all, rate * settings_.kept_seconds);
    size_column(enough * row, wanted * row, std::max<std::uint64_t>(row, mixed[domain].widest_row));
  }
}

std::vector<Plan::Requested> Plan::survey_requests() {
  std::vector<Requested> columns(settings_.domains);
  for (const Request& request : trace_.requests) {
    most_domains_ = std::max(most_domains_, request.domain_count);
    if (!request.appends()) continue;
    // A row for several columns also carries a list of them.
    const std::uint64_t row = Column::footprint(request.bytes + 64 * (request.domain_count - 1));
    for (const std::uint32_t domain : domains(request)) {
      columns[domain].bytes += static_cast<double>(row);
      columns[domain].widest_row = std::max(columns[domain].widest_row, row);
    }
  }
  return columns;
}

std::uint32_t Plan::domain_at(double fraction) const {
  std::uint32_t domain = guide_[static_cast<std::size_t>(fraction * static_cast<double>(guide_.size()))];
  while (popularity_[domain] < fraction * popularity_.back()) ++domain;
  return domain;
}

void Plan::replay() {
  trace_ = read_trace(settings_.trace, settings_.peers == 0 ? kMaxPeers : settings_.peers);
  if (settings_.peers == 0) settings_.peers = std::max(trace_.peers, 2U);
  settings_.domains = trace_.names.size();
  const double seconds = std::chrono::duration<double>(trace_.length).count();
  if (settings_.warm_up > seconds) {
    detail::fail(Errc::invalid_argument, "--warm-up leaves nothing to time: the trace ends at ", seconds,
                 " s");
  }
  settings_.seconds = seconds - settings_.warm_up;
  settings_.rate = static_cast<double>(trace_.requests.size()) / std::max(seconds, 1e-6);

  assigned_.resize(std::size_t{settings_.peers} * settings_.workers);
  std::vector<std::uint32_t> turns(settings_.peers);
  for (std::uint32_t index = 0; index < trace_.requests.size(); ++index) {
    const Request& request = trace_.requests[index];
    assigned_[request.peer * settings_.workers + turns[request.peer]++ % settings_.workers].push_back(index);
    if (request.action == Action::truncate) truncations_.push_back(request);
    if (request.action == Action::read) {
      has_reads_ = true;
      longest_read_ = std::max(longest_read_, request.bytes);
    }
  }
  for (const auto& [bytes, widest_row] : survey_requests())
    size_column(bytes, std::min(bytes, kLargestReplayedColumn), widest_row);
  if (settings_.parts != 0 && !truncations_.empty()) {
    detail::fail(Errc::invalid_argument, "a trace in parts is checked at its end, so it cannot truncate");
  }
}

void Plan::size_column(double enough_bytes, double wanted_bytes, std::uint64_t widest_row) {
  // No audit makes room beside a part, so its columns must last. The first also gets a row from each peer.
  if (settings_.parts != 0 && !settings_.retain) wanted_bytes = 2 * enough_bytes;
  if (settings_.parts != 0) wanted_bytes += settings_.peers * Column::footprint(sizeof(CallId));
  const auto wanted =
      settings_.column_bytes != 0 ? settings_.column_bytes : static_cast<std::uint64_t>(wanted_bytes);
  column_bytes_.push_back((std::max(wanted, kFewestRows * widest_row) / kPageBytes + 1) * kPageBytes);
  lasts_.push_back(settings_.retain || static_cast<double>(column_bytes_.back()) >= enough_bytes);
  // Columns of one size are made together, and room that nobody maps costs nothing.
  const bool unmapped = settings_.parts != 0 || settings_.starts_servers();
  if (unmapped && lasts_.back()) column_bytes_.back() = std::bit_ceil(column_bytes_.back());
  all_last_ = all_last_ && lasts_.back();
}

Duration Plan::grace() const {
  if (!settings_.trace.empty()) return std::chrono::hours(24);
  return std::chrono::milliseconds(settings_.timeout_ms + settings_.pause_ms);
}

FormatOptions Plan::format_options() const {
  FormatOptions options{.peers = settings_.peers,
                        .domains = settings_.domains,
                        .size = settings_.pool_gb << 30,
                        .dead_after = std::chrono::milliseconds(settings_.dead_after_ms),
                        .profile = settings_.profile,
                        .stripes = settings_.stripes};
  if (!settings_.direct) return options;
  options.backend = Backend::direct;
  const std::uint32_t each = peers_of_a_host(settings_);
  for (std::uint32_t peer = 0; peer < settings_.peers; peer += each) {
    options.hosts.push_back(host_of(settings_, peer));
  }
  options.peers = each * options.hosts.size();
  return options;
}

std::vector<std::uint32_t> Plan::all_domains() const {
  std::vector<std::uint32_t> all(settings_.domains);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

std::vector<std::uint32_t> Plan::standing_domains() const {
  std::vector<std::uint32_t> standing = all_domains();
  standing.resize(settings_.domains - settings_.new_columns);
  return standing;
}

std::vector<std::uint32_t> Plan::domains_used_by(std::uint32_t peer) const {
  std::vector<bool> seen(settings_.domains);
  std::vector<std::uint32_t> used;
  const auto note = [&](const Request& request) {
    for (const std::uint32_t domain : domains(request)) {
      if (!seen[domain] && !is_new(domain)) used.push_back(domain);
      seen[domain] = true;
    }
  };
  for (std::uint32_t worker = 0; worker < settings_.workers; ++worker) {
    Arrivals arrivals(*this, peer, worker);
    while (used.size() < seen.size() - settings_.new_columns) {
      const std::optional<Request> request = arrivals.next();
      if (!request) break;
      note(*request);
    }
  }
  for (const Request& request : trace_.requests) {
    if (request.peer == peer) note(request);
  }
  std::ranges::sort(used);
  return used;
}

Arrivals::Arrivals(const Plan& plan, std::uint32_t peer, std::uint32_t worker, Duration from)
    : plan_(plan), peer_(peer), writer_(peer * plan.settings_.workers + worker), from_(from) {
  begin_second(from / std::chrono::seconds(1));
}

std::optional<Request> Arrivals::next() {
  if (!plan_.assigned_.empty()) return next_replayed();
  if (taken_ == drawn_) draw();
  if (taken_ == drawn_) return std::nullopt;
  const Arrival& arrival = block_[taken_++];
  return Request{
      .at = arrival.at, .peer = peer_, .first_domain = arrival.domain, .bytes = plan_.settings_.bytes};
}

// Several at a time, since the processor can then work on the next while it waits for one's logarithm.
void Arrivals::draw() {
  const Settings& settings = plan_.settings_;
  const double usual_rate = settings.rate / settings.peers / settings.workers;
  for (taken_ = drawn_ = 0; drawn_ < block_.size();) {
    const bool is_doubled = second_ >= settings.doubled.first && second_ < settings.doubled.second;
    within_second_ -= std::log1p(-random_.fraction()) / (is_doubled ? 2 * usual_rate : usual_rate);
    const double at = static_cast<double>(second_) + std::min(within_second_, 1.0);
    if (at >= settings.warm_up + settings.seconds) break;
    if (within_second_ >= 1) {
      begin_second(second_ + 1);
      continue;
    }
    block_[drawn_] = {.at = from_seconds(at), .popularity = random_.fraction()};
    if (block_[drawn_].at >= from_) ++drawn_;
  }
  for (Arrival& arrival : std::span(block_).first(drawn_))
    arrival.domain = plan_.domain_at(arrival.popularity);
}

std::optional<Request> Arrivals::next_replayed() {
  const std::vector<std::uint32_t>& mine = plan_.assigned_[writer_];
  while (replayed_ < mine.size()) {
    const Request& request = plan_.trace_.requests[mine[replayed_++]];
    if (request.at >= from_) return request;
  }
  return std::nullopt;
}

void Arrivals::begin_second(std::int64_t second) {
  second_ = second;
  within_second_ = 0;
  random_ = Random{plan_.settings_.seed, writer_, static_cast<std::uint64_t>(second)};
}

}  // namespace fablock::bench
