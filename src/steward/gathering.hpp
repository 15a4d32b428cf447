// How long a steward lets parcels gather between two looks, over a network. A pass is an entry for the
// mirrors, which costs three machines their packets, syncs and wake-ups however little it holds. So the
// stewards of a machine share the passes that it can afford. None of it bears on safety, and
// journal/steward-pace.md has the measurements.
#pragma once

#include <atomic>

#include "steward/round.hpp"

namespace fablock::detail {

// The sums of the stewards that work beside one server. Thread-safe.
struct MachineStewards {
  const unsigned cores;
  std::atomic<std::int64_t> with_a_crowd = 0, rows_a_second = 0;
};

class Gathering {
 public:
  // With no machine, it goes by its own rows alone.
  explicit Gathering(MachineStewards* machine) : machine_(machine) {}
  Gathering(const Gathering&) = delete;
  ~Gathering() { tell_machine(/*has_a_crowd=*/false, 0); }

  // It wants a sample every few steps.
  void note_load(std::uint32_t senders, double rows_a_second);
  Duration length() const { return length_; }
  // It has a crowd, and so much to do that a pass should wait for more rather than queue behind others.
  bool is_loaded() const { return is_loaded_; }

 private:
  void tell_machine(bool has_a_crowd, double rows_a_second);

  MachineStewards* const machine_;
  std::int64_t told_crowds_ = 0, told_rows_ = 0;
  Duration length_{};
  bool is_loaded_ = false;
};

}  // namespace fablock::detail
