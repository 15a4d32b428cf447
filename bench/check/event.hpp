// What the checker judges from: what clients saw, what is in the columns, and what was done to the peers.
#pragma once

#include "fablock/error.hpp"
#include "load/row.hpp"
#include "settings.hpp"

namespace fablock::bench {

enum class Op : std::uint8_t {
  // A client's call. One on several domains gives an event for each.
  append,
  read,
  // A receipt for a submitted row, logged if it failed or for a history; and a read with no lock.
  submit,
  peek,
  // The audit found a row, or could not read on.
  stored,
  unreadable,
  // A fault struck `peer`.
  kill,
  pause,
  // A life's revocation completed, or the survivors said that they had reclaimed all it held.
  revoked,
  swept,
};

enum class Answer : std::uint8_t {
  crashed,  // The process died during the call.
  done,
  refused,  // The call failed, and it appended nothing.
  unknown,  // The append was cut short, and its token did not settle it.
};

// Times count from the start of the run. They compare only between events with the same `clock`.
struct Event {
  Op op = Op::append;
  Answer answer = Answer::crashed;
  bool dirty = false;      // The grant's notice.
  bool abandoned = false;  // The holder certainly never unlocked.
  bool shared = false;     // Column::append did the locking, so `granted` is only the time of its return.
  bool repeat = false;     // The request's wait is counted by another call.
  bool last_try = false;   // The request ended with this call.
  bool settled = false;    // The answer came from a token.
  bool truncates = false;  // Of a read: it read nothing, and dropped the rows that had been audited.
  // A peek missed its own peer's last row or got a damaged one, or a truncation left the wrong bounds.
  bool misread = false;
  bool first_second = false;  // The request was due in the load's first second,
  bool warm_up = false;       // or before its timed part.
  bool of_mix = false;        // Its mixer times it.
  bool host_lost = false;     // Of a fault: no peer of that host was left running.
  Errc error{};
  std::uint16_t peer = 0;
  std::uint16_t clock = 0;
  std::uint16_t part = 0;   // Which of the call's domains this is,
  std::uint16_t parts = 1;  // of so many.
  std::uint16_t seat = 0;
  std::uint16_t lock_trips = 0;
  std::uint16_t trips = 0;
  std::uint32_t life = 0;
  std::uint32_t domain = 0;
  std::uint32_t accesses = 0;  // Inside lock().
  std::uint32_t bytes = 0;     // Of the row, or asked of a read.

  CallId id = 0;
  std::uint64_t epoch = 0;     // 0 without a grant.
  std::uint64_t position = 0;  // Of the row, in the call's first domain. For a read, the bytes that it got.
  std::uint64_t digest = 0;    // Of what was read or stored.

  Duration intended{};
  Duration called{};     // Also the time of an event that is no call.
  Duration announced{};  // 0 if the peer never had to wait.
  Duration granted{};
  Duration written{};
  Duration unlocking{};
  Duration ended{};
  Duration absent{};  // The longest that the caller went without running, inside lock().

  bool is_call() const { return op == Op::append || op == Op::read; }
  bool has_answer() const { return op <= Op::peek; }
  bool operator==(const Event&) const = default;
};

}  // namespace fablock::bench
