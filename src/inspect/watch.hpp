// Looks at a region over time, since rates and silences can only be had by sampling.
#pragma once

#include <unordered_map>

#include "inspect/report.hpp"
#include "lock/census.hpp"

namespace fablock::inspect {

class Watch {
 public:
  // Takes the first sample.
  explicit Watch(const Region& region);

  // Samples heartbeats for this long.
  void listen(Duration length);
  // Long enough for each live peer to beat.
  Duration time_to_hear_all() const;
  // Rates are since the last report.
  Report report();

 private:
  struct Pulse {
    Beat beat{};
    Time since{};
    bool heard = false;
  };

  struct Reading {
    std::uint64_t generation = 0;
    Epoch epoch = 0;
    Time at{};
  };

  void hear();
  void add_seats(Report& report) const;
  void add_counts(Report& report) const;
  void add_offices(Report& report);
  void add_domains(Report& report);
  DomainReport describe(DomainEntry entry, const Census& census) const;
  Party party(const SeatedSlot& slot) const;
  double rate(const DomainReport& domain, Epoch floor, Time now);

  const Region& region_;
  std::vector<SeatView> seats_;
  std::vector<Pulse> pulses_;  // By seat.
  std::unordered_map<DomainIndex, Reading> readings_;
  std::vector<OfficeReport> offices_;
  Time offices_at_{};
  Time heard_at_{};
  Time reported_at_{};
};

inline constexpr Duration kUsualWindow = std::chrono::milliseconds(100);

// One report, with rates and silences measured over `window`.
Report sample(const Region& region, Duration window);

}  // namespace fablock::inspect
