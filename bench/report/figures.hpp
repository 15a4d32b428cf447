// How long the calls took, and where the time went.
#pragma once

#include <map>

#include "check/event.hpp"
#include "check/histogram.hpp"
#include "load/trace.hpp"
#include "report/row_samples.hpp"

namespace fablock::bench {

class Figures {
 public:
  // The stages of a passage. The first two make up the wait.
  enum Stage : std::uint8_t { kQueued, kLock, kAppend, kUnlock, kStages };
  using Stages = std::array<double, kStages>;

  void add(const Event& event);
  // One worker's timed submits, the last of which was committed `span` after the timed part began.
  void add_submits(const Histogram& times, std::uint64_t committed, std::uint64_t failed, Duration span);
  void extend_span(Duration span) { longest_span_ = std::max(longest_span_, span); }
  // From the first intended start to the last grant.
  Duration span() const;
  // The mean nanoseconds of each stage, over the requests whose wait lies between two quantiles.
  Stages stages_between(double low, double high) const;

  std::uint64_t requests = 0;
  std::uint64_t acquires = 0;  // By lock(). A request for several domains counts each.
  std::uint64_t appends = 0;   // Rows that were acknowledged.
  std::uint64_t timeouts = 0;
  std::uint64_t warm_up_appends = 0;  // The four above leave out the warm-up, as do the times.
  std::uint64_t warm_up_timeouts = 0;
  std::uint64_t truncations = 0;
  std::uint64_t crashed_calls = 0;
  std::uint64_t revoked_calls = 0;
  std::uint64_t settled_by_token = 0;
  std::uint64_t unsettled = 0;
  Histogram wait;          // A timeout counts with the time that it took.
  Histogram visible;       // From the intended start until a follower has the row.
  Histogram first_second;  // The waits of that second's requests, timed or not.
  Histogram commit;        // Until the receipt, whatever it says.
  std::array<Histogram, kStages> stages;
  Histogram accesses;
  Histogram lock_trips;
  Histogram append_trips;
  RowSamples samples;
  // By kind. A lock's time ends with its grant.
  struct OfMix {
    Histogram times;
    std::uint64_t failed = 0;
  };
  std::array<OfMix, kKindsOfAMix.size()> mix;

 private:
  struct Band {
    std::uint64_t count = 0;
    Stages sums{};
  };

  void add_wait(const Event& request, Duration ended, bool served);
  void add_passage(const Event& call);

  Duration longest_span_{};
  std::vector<Band> bands_;                                       // By the wait's bucket.
  std::map<std::uint16_t, std::pair<Duration, Duration>> spans_;  // By clock.
};

}  // namespace fablock::bench
