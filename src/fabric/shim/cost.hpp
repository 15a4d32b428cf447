// What one thread's accesses cost under each profile. docs/fabric.md has the table.
#pragma once

#include <utility>
#include <vector>

#include "fabric/shim/table_map.hpp"

namespace fablock::detail {

inline constexpr Duration kFirstLine{600};
inline constexpr Duration kStreamedLine{30};

struct Latency {
  Duration first_line{600};
  Duration next_line{600};  // Each further line of a batch.
};

Latency latency_of(Profile profile);
// Of memory with that latency.
Costs costs_of(Latency latency);
// Reading the control plane costs what a table line does, for every eight seats.
Duration revocation_read_cost(Profile profile, std::size_t seats);

class CostModel {
 public:
  explicit CostModel(const PoolSpec& spec);

  // The price of writing a line at the next fence.
  Duration write(Address line) { return price(line, last_write_); }
  // The price of a miss. `continues` says that the same call also wanted the line before.
  Duration read(Address line, bool continues) {
    return continues ? price(line, last_read_) : first_read(line);
  }

  // Lines from `first` up to `end` are invalidated, so they can be fetched together after the next fence.
  void announce(Address first, Address end);
  void fence();

 private:
  struct Range {
    Address first, end;
  };

  // `previous` is the last line of the batch, if it has begun.
  Duration price(Address line, Address& previous) {
    const Address before = std::exchange(previous, line);
    if (profile_ == Profile::free) return Duration::zero();
    if (before == kNoLine) return kFirstLine;
    if (profile_ == Profile::overlapped) return kStreamedLine;
    const bool contiguous_data =
        line == before + kLineBytes && !map_.is_table(line) && !map_.is_table(before);
    return contiguous_data ? kStreamedLine : kFirstLine;
  }
  Duration first_read(Address line);
  bool announced(Address line);

  static constexpr Address kNoLine = ~Address{0};

  Profile profile_;
  TableMap map_;
  Address last_write_ = kNoLine;
  Address last_read_ = kNoLine;
  std::vector<Range> announcing_;
  std::vector<Range> announced_;
  std::size_t cursor_ = 0;  // Loads mostly come in the order announced, so searches start at the last find.
};

}  // namespace fablock::detail
