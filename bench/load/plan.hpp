// The traffic of a run, generated or replayed. Every process can work it out from the settings alone.
#pragma once

#include "load/random.hpp"
#include "load/trace.hpp"

namespace fablock::bench {

class Plan {
 public:
  // With a trace, the domains, the rate and the seconds come from it, and the peers too if it is 0.
  explicit Plan(Settings settings);

  const Settings& settings() const { return settings_; }
  const std::vector<std::string>& names() const { return trace_.names; }
  const std::vector<TimedFault>& faults() const { return trace_.faults; }
  // Those of a trace or of a mix.
  const std::vector<Request>& requests() const { return trace_.requests; }
  bool has_reads() const { return has_reads_; }
  // Those of the requests that truncate.
  const std::vector<Request>& truncations() const { return truncations_; }
  // Of the whole load, and of its first part, which is not timed.
  Duration length() const { return trace_.length; }
  Duration warm_up() const { return warm_up_; }
  std::uint64_t column_bytes(std::uint32_t domain) const { return column_bytes_[domain]; }
  // Whether the column holds all of the run's rows or makes its own room, so that it needs no truncation.
  bool lasts(std::uint32_t domain) const { return lasts_[domain]; }
  bool all_last() const { return all_last_; }
  std::uint32_t most_domains_in_a_call() const { return most_domains_; }
  std::uint32_t longest_read() const { return longest_read_; }
  // How long after the last arrival a backlog is still served.
  Duration grace() const;
  FormatOptions format_options() const;

  std::span<const std::uint32_t> domains(const Request& request) const {
    return std::span(trace_.domain_lists).subspan(request.first_domain, request.domain_count);
  }
  std::vector<std::uint32_t> all_domains() const;
  // A new one is made during the load, by the peer that gives it its row. The others stand from the start.
  bool is_new(std::uint32_t domain) const { return domain >= settings_.domains - settings_.new_columns; }
  std::vector<std::uint32_t> standing_domains() const;
  std::vector<std::uint32_t> domains_used_by(std::uint32_t peer) const;

 private:
  friend class Arrivals;

  // What the requests put into one column.
  struct Requested {
    double bytes = 0;
    std::uint64_t widest_row = 0;
  };

  void generate();
  std::vector<Requested> survey_requests();
  void replay();
  // The domain at that fraction of all the traffic.
  std::uint32_t domain_at(double fraction) const;
  void size_column(double enough_bytes, double wanted_bytes, std::uint64_t widest_row);

  Settings settings_;
  Duration warm_up_ = from_seconds(settings_.warm_up);
  Trace trace_;                       // A generated run has one too, with no requests.
  std::vector<double> popularity_;    // Cumulative.
  std::vector<std::uint32_t> guide_;  // Where to start looking in that, for each equal step of the fraction.
  std::vector<std::vector<std::uint32_t>> assigned_;  // Each worker's requests in the trace.
  std::vector<std::uint64_t> column_bytes_;
  std::vector<bool> lasts_;
  bool all_last_ = true;
  std::vector<Request> truncations_;
  bool has_reads_ = false;
  std::uint32_t most_domains_ = 1;
  std::uint32_t longest_read_ = 0;
};

// Two peers share a host, or more where the direct back end could not name so many hosts.
std::string host_of(const Settings& settings, std::uint32_t peer);

// One worker's requests from a given time on. They are the same whatever the lock and the faults.
class Arrivals {
 public:
  Arrivals(const Plan& plan, std::uint32_t peer, std::uint32_t worker, Duration from = {});

  std::optional<Request> next();
  // That of a request which will soon come, if it is known. It is for prefetching.
  std::optional<std::uint32_t> coming_domain() const {
    return taken_ + 1 < drawn_ ? std::optional(block_[taken_ + 1].domain) : std::nullopt;
  }

 private:
  struct Arrival {
    Duration at{};
    double popularity = 0;  // The fraction of the traffic that goes to busier domains.
    std::uint32_t domain = 0;
  };

  void draw();
  std::optional<Request> next_replayed();
  void begin_second(std::int64_t second);

  const Plan& plan_;
  std::uint32_t peer_;
  std::uint32_t writer_;  // Numbers the workers of all peers.
  Duration from_;
  std::size_t replayed_ = 0;
  // Each second is drawn afresh, so that a restarted peer need not draw all that came before.
  std::int64_t second_ = 0;
  double within_second_ = 0;
  Random random_{0};
  std::array<Arrival, 32> block_{};
  std::size_t drawn_ = 0;
  std::size_t taken_ = 0;
};

}  // namespace fablock::bench
