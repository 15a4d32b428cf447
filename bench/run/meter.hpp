// What a peer has spent on the load. It goes to the board in instalments, so that a kill loses only the last.
#pragma once

#include <mutex>
#include <optional>

#include "fablock/submit.hpp"
#include "run/host.hpp"
#include "run/machine.hpp"

namespace fablock::bench {

class Meter {
 public:
  Meter(Host& host, const Table& table, Counters& counters)
      : host_(host), table_(table), counters_(counters) {}

  // Only the first call counts.
  void start() {
    const Reading now = read();
    const std::scoped_lock lock(mutex_);
    if (!published_) published_ = now;
  }
  void publish() {
    const Reading now = read();
    const std::scoped_lock lock(mutex_);
    for (std::size_t each = 0; published_ && each < now.size(); ++each) {
      std::uint64_t& before = (*published_)[each];
      if (now[each] > before) counters_.add(kNames[each], now[each] - std::exchange(before, now[each]));
    }
  }

 private:
  static constexpr std::array<std::string_view, 4> kNames{"processor_ns", "append_grants", "offers",
                                                          "received_bytes"};
  using Reading = std::array<std::uint64_t, kNames.size()>;

  Reading read() const {
    const AppendCounts counts = append_counts(table_);
    return {static_cast<std::uint64_t>(host_.processor_time().count()), counts.grants, counts.offered,
            received_bytes.load()};
  }

  Host& host_;
  const Table& table_;
  Counters& counters_;
  std::mutex mutex_;
  std::optional<Reading> published_;
};

}  // namespace fablock::bench
