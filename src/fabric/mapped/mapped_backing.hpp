// The shim's backing in a real process: the mapped file, a stopwatch and a small generator.
#pragma once

#include "fabric/file/presence.hpp"
#include "fabric/mapped/control.hpp"
#include "fabric/mapped/stopwatch.hpp"
#include "fabric/shim/shim.hpp"

namespace fablock::detail {

// What the threads of one attachment share.
struct MappedAccess {
  const PoolFile& file;
  SeatControl& control;
  Seat seat;
  Life life;
  std::optional<WriteGate> gate;  // Access with no seat has none.
  bool observer = false;
  std::shared_ptr<const Presence> presence{};
};

class MappedBacking final : public Backing {
 public:
  explicit MappedBacking(const MappedAccess& access);

  void read(Address line, WordMask words, Line& into) override;
  void write(CacheUser writer, Address line, WordMask words, const Line& from) override;
  void expect(Address line) override { __builtin_prefetch(access_.file.reserved(line)); }
  void check_access() override;
  void interleave(bool mid_line) override;
  void charge(Address line, Duration cost) override;
  void settle() override;
  std::uint32_t pick(std::uint32_t bound) override;
  bool strikes(Hazard hazard) override { return pick(odds_against(hazard)) == 0; }
  void count(Hazard hazard) override;

 private:
  void land(std::uint64_t* memory, WordMask words, const Line& stored);
  void publish_counts();

  const MappedAccess& access_;
  TableMap map_;
  // It starts at a call's first charge, so that the call's own work hides in the cost.
  Stopwatch stopwatch_;
  Duration owed_{};
  bool in_gate_ = false;
  std::uint64_t thread_ = 0;   // Set on entering the gate, since a later thread may take this backing over.
  bool refused_ = false;       // A write was, so the life is over whatever the seat's word says later.
  HazardCounts counts_{};      // Since the last settle().
  std::uint32_t counted_ = 0;  // A bit for each of those that is not zero.
  std::uint64_t chance_;
};

using MappedShim = BasicShim<MappedBacking>;
extern template class BasicShim<MappedBacking>;

}  // namespace fablock::detail
