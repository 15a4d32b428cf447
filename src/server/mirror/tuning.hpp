// The mirrors' times and sizes. No promise rests on any of them.
#pragma once

#include <chrono>
#include <cstddef>

#include "platform/platform.hpp"

namespace fablock::detail::server::mirror {

// Waits are counted in ticks, so a mirror that was itself paused blames nobody for the silence.
using Ticks = std::uint64_t;

struct Tuning {
  Duration tick = std::chrono::milliseconds(10);
  Ticks heartbeat = 3;
  Ticks report = 10;
  Ticks redial = 5;
  Ticks dead_connection = 200;

  Ticks leader_silent = 12;  // After this, a follower may vote for another.
  Ticks election = 14;       // And after this it campaigns.
  Ticks stagger = 2;         // Between one candidate and the next, so that votes are seldom split.
  Ticks patience = 20;       // A leader that hears from nobody steps down.
  Ticks bid = 200;           // The preferred mirror's wait before it asks to lead. Each try doubles it.
  Ticks proven = 500;        // Once it has led for so long, the wait is short again.
  Ticks shunned = 14;  // A leader that no peer reaches for so long hands over to a mirror that clients try.
  Ticks unreachable = 50;  // So does one that such a mirror has called in vain for so long.
  Ticks stuck = 10;        // A client counts as trying once it has kept coming for so long.
  // Every client is still connecting to a leader that has been handed the lead, and is not yet `proven`.
  Ticks shunned_when_new = 100;
  // A leader that slows its writers for so long hands over, but only to a mirror that would not have had to.
  Ticks calm = 200;
  Ticks slow_disk = 8;      // It does not ask after a write has taken this long.
  Ticks refill = 6000;      // Between copies that full followers take.
  Ticks scrub = 8'640'000;  // A day. A mirror begins to read its file again.
  // Writes that only an unheard follower may have room for wait so long for it, and are then refused.
  Ticks await_room = 300;

  // A mirror is overloaded if three ticks have come this far behind the one before, within so long.
  Duration stall = std::chrono::milliseconds(60), stalls_within = std::chrono::milliseconds(1500);
  Ticks leeway_step = 10;
  Ticks leeway_lasts = 300;
  // Stalls count only on a stripe that has lately logged at this rate for a sample, or had so many clients.
  Ticks busy_sample = 50;
  std::size_t busy_bytes_in_a_tick = 3000;
  std::size_t busy_processes = 16;
  Ticks crowd_lasts = 3000;  // They still press on a stripe that has no leader, though no mirror counts them.

  // A machine's slowness is measured over so many samples. slowness.hpp has the rules.
  Duration sample = std::chrono::milliseconds(400);
  std::size_t samples = 5;
  // Beyond one and a half times the other's slowness. The second counts only the time that a machine loses.
  unsigned clearly_slower = 15, far_slower = 27;
  unsigned about_as_fast = 5;
  unsigned piling = 10;  // What an idle machine is charged for leading one stripe more than another.
  // Before a leader hands over. One that is not far slower waits for its turn too. A pile of leads needs only
  // the first time, and its turn.
  Duration far_slower_for = std::chrono::milliseconds(1600), slower_for = std::chrono::seconds(4);
  Duration turn = std::chrono::seconds(3);
  // After such a hand-over, the old leader does not ask for the lead for so long. Nor does the new one pass
  // it on, if it became slow itself within `settling`.
  Duration rest = std::chrono::seconds(30);
  Duration settling = std::chrono::seconds(4);
  // These four take the place of their namesakes while the leader uses so many hundredths of a core.
  unsigned loaded = 20;
  unsigned far_slower_under_load = 20, piling_under_load = 25;
  Duration far_slower_under_load_for = std::chrono::milliseconds(800);
  Duration rest_under_load = std::chrono::seconds(6);

  // Before a planned hand-over, clients get this long to connect to the successor, and a tick more for each
  // so many of them. A successor that is still shaking hands is slow to stand, and then slow to lead.
  // Most clients have a trunk open to it already, and a slow leader falls further behind meanwhile.
  Ticks notice = 3;
  std::size_t handshakes_in_a_tick = 10;
  Ticks longest_notice = 20;
  Ticks notice_for_a_late_successor = 150;  // At most. Clients wait no longer than 2 s for it.
  // The office follows the lead this much later, so that no row waits for both moves.
  Ticks office_follows = 10;
  // By then the successor's steward has taken it. A crowd's move takes longer, so its notice is added.
  Ticks office_is_left = 30;
  Ticks longest_leave = 200;  // A mirror that is told to stop waits no longer for the others.

  // A mirror pledges once another's port has refused it for so long, or that one has been silent for so long.
  Ticks ended = 20;
  Ticks long_silence = 3000;

  // While any is out, entries leave this many times in the time that one takes to commit, and so do rounds.
  // Each costs all three mirrors some packets and wake-ups, however little it carries, and an entry costs
  // them a sync too. So a stripe whose machines are busy, and whose commits are slow, makes fewer.
  int in_a_commit = 4;
  Duration shortest_gap = std::chrono::microseconds(300), longest_gap = std::chrono::milliseconds(5);
  std::size_t depth = 64;  // Of each.
  // A follower applies a backlog for so long at a time, since commits wait for its answers.
  Duration longest_apply = std::chrono::milliseconds(1);
  // It lets entries gather for so long before that, if they are so large on average.
  Ticks gathering = 3;
  std::size_t gathered_entry_bytes = 16 << 10, most_gathered_bytes = 2 << 20;

  std::size_t window_bytes = 32 << 20;  // Sent to a follower, and not yet stored.
  std::size_t unsent_bytes = 1 << 20;   // In a connection, ahead of the next heartbeat.
  std::size_t tail_bytes = 256 << 20;   // Kept for a follower that lags. Beyond that it needs a copy.
  std::size_t copy_part_bytes = 256 << 10;
  std::size_t copy_window_bytes = 4 << 20;

  // A listener's copy has this many bytes of pages in a tick, which is 100 MiB a second.
  std::size_t listener_bytes_in_a_tick = 1 << 20;
  // After a copy of this size, it waits until its log has not grown for a while, but not for ever.
  std::size_t large_copy_bytes = 8 << 20;
  Ticks steady_log = 100, longest_settling = 3000;
  // A mirror is replaced only while its listener and the third mirror lack no more of the log than this.
  std::size_t close_behind_bytes = 8 << 20;
  // A listener asks for the place for so long after it was told to, and a leader tries so long to pass the
  // lead.
  Ticks promotion = 300;
};

}  // namespace fablock::detail::server::mirror
