// A queue of events from one writer to the collector. A writer killed at any instruction loses none of them,
// not even the call that it was in.
#pragma once

#include <atomic>

#include "check/event.hpp"
#include "shared_array.hpp"

namespace fablock::bench {

class Log {
 public:
  Log(std::size_t capacity, std::size_t longest_call)
      : capacity_(capacity), longest_call_(longest_call), events_(capacity + 2 * longest_call) {}

  // The writer's side.
  void warm() const { events_.warm(), ends_.warm(); }
  bool has_room() const { return written() + longest_call_ <= ends_[0].taken.load() + capacity_; }
  // Keeps a call that is under way, in place of its last state.
  void save(std::span<const Event> call) {
    const std::uint64_t desk = state() % kDesks == 1 ? 2 : 1;
    std::ranges::copy(call, desk_at(desk));
    set_state(written(), desk);
  }
  // Hands the events over, in place of what was saved. There must be room.
  void write(std::span<const Event> events) {
    std::uint64_t count = written();
    for (const Event& event : events) events_[count++ % capacity_] = event;
    set_state(count, 0);
  }
  // Hands over what a dead writer had saved.
  void salvage() {
    if (const std::uint64_t desk = state() % kDesks) write({desk_at(desk), desk_at(desk)->parts});
  }
  // Says that every call begun before `time` has been written.
  void complete_before(Duration time) { ends_[0].complete.store(time, std::memory_order_release); }

  // The collector's side. It gives the time before which it now has every call.
  Duration drain(auto&& take) {
    const Duration complete = ends_[0].complete.load();
    std::uint64_t taken = ends_[0].taken.load();
    for (const std::uint64_t end = written(); taken < end; ++taken) take(events_[taken % capacity_]);
    ends_[0].taken.store(taken, std::memory_order_release);
    return complete;
  }

 private:
  // One word holds the count of events and which of two desks has the saved call, so both change at once.
  static constexpr std::uint64_t kDesks = 4;
  struct Ends {
    std::atomic<std::uint64_t> state;
    std::atomic<Duration> complete;
    alignas(64) std::atomic<std::uint64_t> taken;
  };

  std::uint64_t state() const { return ends_[0].state.load(std::memory_order_acquire); }
  std::uint64_t written() const { return state() / kDesks; }
  void set_state(std::uint64_t written, std::uint64_t desk) {
    ends_[0].state.store(written * kDesks + desk, std::memory_order_release);
  }
  Event* desk_at(std::uint64_t desk) const { return &events_[capacity_ + (desk - 1) * longest_call_]; }

  std::size_t capacity_;
  std::size_t longest_call_;
  SharedArray<Event> events_;
  SharedArray<Ends> ends_{1};
};

}  // namespace fablock::bench
