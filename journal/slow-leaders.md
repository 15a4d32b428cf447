# Which mirror leads

**The problem.** Every row waits for its stripe's leader. On 44 machines the hypervisor stole 0 to 2.6 of a server's 4 cores, and the amount moved from minute to minute. The hosts finished together, and the p99 belonged to the one stripe whose leader was slow.
In one run a stripe changed its leader seven times, back and forth with a preferred machine that had lost 2.3 cores.

The old rule added up gaps of 60 ms or more between a leader's ticks, in which its process had used less than half a core. It had three faults.

- It saw neither short stalls nor stolen time. [A throttled leader](bugs/throttled-leader-keeps-its-lead.md) kept its lead for good.
- It compared nothing. Any mirror's overload froze all moves for a minute, so [one stalling follower](bugs/stalling-follower-keeps-leaders-piled.md) kept the leaders piled up.
- Its hand-over gave clients no notice.

## The rule

This is its third form, and [the fourth](#in-overload-and-with-cheaper-leads) changes some bounds. `src/server/mirror/slowness.hpp` has it, and [the manual](../docs/leads-and-moves.md#which-mirror-leads) says it in plain words. There is one figure, slowness, and one comparison. Each part has a reason.

| Part | Why | Instead of |
|---|---|---|
| A thread that only naps measures stalls | A leader's own loop is late because it has work, and a follower's is not, so the two cannot be compared | The lateness of ticks, which needs no thread |
| The higher of stalled and stolen time counts | Long stolen slices show as stalls too, and short ones only in the kernel's count | A weighted sum |
| Stolen time is a share of the whole machine. A follower's is scaled up to the work that it would have | Steal harms a leader only as far as it has work. But an idle follower has little to steal from, and would look better than it is | A share of the time that is wanted, which [moved idle leaders about](#on-44-machines) |
| Fullness above 80% counts, and a follower gets twice the leader's own processor time added | At the large load one lead takes a machine from 36 to 76% full, and a second fills it | Adding it once |
| A machine with more leads than the leader's counts as 25 too full, and a machine with two more than another sheds one | An idle machine shows nothing of what its leads will cost | Fullness alone, which [let leads pile up before the load](#on-44-machines) |
| Unless it is far slower, a leader waits for 4, 7 or 10 s, by its rank | Stripes on the same machines otherwise move together | A random wait, which two stripes would often share; messages between stripes |
| The leader must be far slower for 1.6 s, and in its latest sample too | One pause, or an overload of 1.5 s, moves nothing | Leaving out the worst sample, and a price that doubles |
| A successor that becomes slow within 4 s waits for 30 s | Slowness that follows the lead moves it once in that time, and a successor that falls sick later still leaves in 2 s | A fading memory of each mirror's last lead, sent to the others |
| The figures ride at the end of an `Ack` | Only the leader needs them, and format 5 passes over what follows a `Space`. A report has no free bit to announce a new message | A new kind of message, which format 5 refuses |

The bounds were chosen by calculation from the run below. `FullMachines` has these cases.

| The leader's machine | The follower has no lead | It has one |
|---|---|---|
| One lead, and little stolen | Stays | Stays |
| Two leads | Moves in its turn | Stays |
| One lead, and 1.6 of 4 cores stolen | Moves in 2 s | Stays |
| One lead, and 2.8 stolen | Moves in 2 s | Moves |

## On 44 machines

The first form of this rule counted stolen time as a share of what was wanted, and fullness from 85%. It added the leader's own processor time once, had a margin of 12, and always moved after 2 s. Its bounds came from earlier tables, and it passed every test in the simulator.
At 3 M rows a second on 12 stripes it made 62 hand-overs in about two minutes, and the load was not held. Those hand-overs also still had [too short a notice](hand-overs-in-a-crowd.md). The logs showed three wrong guesses.

- **Most moves came while the servers were nearly idle.** A machine that was 30% full had a third of that stolen, and stalled for only 3%. Those moves gained nothing, and the load then began with two or three leads on some machines.
- **Stripes moved as a herd.** Stripes 0, 4 and 8 shared three machines. All three left one that was 97% full for one that was 31% full, and all three left another together later.
- **A lead costs twice what its process uses.** The steward and the tunnel are the rest. And a machine was saturated at about 90% full, with ten threads waiting for a core.

Stolen time did tell something: a machine that lost half of what it wanted mostly went on doing so for 10 to 40 s.

The second form had the fixes for those three, and still counted no leads. It made 34 hand-overs, most of them before the load, and committed 2.39 of 3 M rows a second. Twelve leads ended on seven machines while three good ones idled.
With fixed leaders, in the run before, eleven stripes had held, and only the one whose leader lost 2.2 cores fell behind. So two leads cost a machine more than 1.4 stolen cores do, and the sketch had been right to count them.

The third form counts them. With one lead on every machine, a leader now leaves only if its slowness passes about 55, and a pile is spread as soon as a machine with fewer leads is fit for one. On other machines that form [carried 3 M rows a second](where-the-time-goes.md#stage-1), and kept the leads off the two slowest. It still made 21 hand-overs in that run, and 39 in overload. **It has not been compared with fixed leaders.**

## In overload, and with cheaper leads

We had taken the 39 hand-overs of the run at 4 M rows a second for leaders that fled full machines. Their logs say otherwise: most were made by machines that were under 70% full.

| Reason | Count | What changed |
|---|---|---|
| Clients cannot reach it | 13 | It was [a bug](bugs/slow-callers-pass-the-lead-around.md) |
| The stripe prefers that one | 11 | Preference moves no loaded stripe |
| Its machine leads more stripes | 8 | Nor does a pile |
| Its machine is slow | 7 | These were right, or harmless |

Then [a row became cheaper](cost-of-a-row.md), and the third form's lesson was reversed. On three servers at 333,000 rows a second for each stripe, a healthy machine led two stripes with a p99 of 151 ms and a core to spare. One that lost 1.4 cores fell 7 s behind with one, and kept it.
In another run, a pile had been shed to such a machine. So the fourth form differs in these ways.

| Part | Third form | Fourth form |
|---|---|---|
| The work that a lead adds | Twice the leader's process | One and a half times. A second lead took 0.77 cores |
| The charge for one more lead, with no load | 25, so a leader left at a slowness of 53 | 10, so it leaves at 31 |
| The same under load | 25 | None if the leader's machine is 80% full, and otherwise 25 |
| A loaded leader is far slower | By 27, for 1.6 s | By 20, for 0.8 s |
| After a move that did not help, under load | 30 s | 6 s |

A stripe is loaded while its leader's process uses 0.3 cores. The first touches of fresh memory count as stolen time, and made one healthy machine show 73%. The thread that makes them ahead of need now rests five times as long as it works.

On 44 machines at 4 M rows a second, that form made 11 hand-overs, and nine of them from machines that were at most 61% full, so probably before the load. The other two left machines that had begun to lose 30 and 40% of their time, but rows had waited 3 to 4 s by then.
By calculation, 2.8 s went on an average over 2 s and its patience, and 1 s on the notice for handshakes that trunks have ended. So a loaded leader now also goes by its latest sample, and leaves at the third bad one. The notice is at most 200 ms, unless the successor lags.

At first a loaded stripe never charged for a second lead. With blocking appends and large rows at 2 M a second, leaders then left machines that lost 21 to 29% of their time and were only 60% full. Two of their successors had 21,000 packets a second or more, and fell 7 s behind.
Every leader that had fallen behind on a robbed machine was at least 82% full, counting the stolen time. So the charge is now waived only from 80%. That has not run on the machines.
The same run had four hand-overs "since clients cannot reach it", all from machines under half full. An idle stripe still moves for one caller that is slow for over 100 ms.

A follower on a slow machine was not changed, and we only read what it costs. It holds up no commit, and its leader keeps 256 MiB for it, or about 8 s of the large load. One that falls further behind takes a copy, which does burden the leader. No run has shown that.

## The hottest stripe

A trace of every steward at 4 M rows a second showed that the p99 of seconds was one stripe's. The hottest column gives its stripe 590,000 rows a second, where the others have 265,000 to 420,000. Eleven stripes committed a pass in 4 to 43 ms, and most had drained their start within half a second.
The hottest committed about 500,000 on a machine that was 86% full and lost 0.6 cores. One of its followers had 1.5 cores idle, and led a stripe of its own. The fourth form counted that lead against it, and moved nothing in 27 s.

| One run of 20 s each, on the same machines | Committed a second | p50, ms | p99, ms |
|---|---|---|---|
| Leaders that never move for slowness | 3.19 M | 39 | 7,248 |
| The fourth form | 3.08 M | 45 | 8,758 |

So the two were alike, because the rule made no move under that load. We had blamed the start and second leads, and both guesses were wrong for this run.

| Option | Verdict |
|---|---|
| Predict each machine's fullness from its own cost for a byte, since processors differ | Not built. Without stolen time, that machine and its follower cost 1.44 and 1.40 µs for a unit of work, so the difference was steal |
| Let a follower pass entries on to the other | It would take about 0.4 cores from the hottest leader, by calculation. It is a new protocol, and was not built |
| Move the hottest column to a stripe of its own | Domains never move |
| **Heavier stripes choose first** | Built, as the fifth form, and [deleted](#the-rule-for-heavy-stripes-is-deleted) |

A leader is *squeezed* if its machine would be 80% full even without its lighter leads. It then judges its followers without their lighter leads, needs a margin of 10 and not 15, and leaves at its third sample. The lead that it displaces is squeezed in its turn. Each is lighter than the last, so that ends.
One process now has all of a machine's mirrors, so `WorkShares` divides its time among them by the bytes that they log. A stripe is loaded from 0.2 cores, since 24 stripes are half as heavy as 12.

**Its gain was never shown on machines.** In `FullMachines` it moves the measured case in 1.2 s. By calculation the follower would then be 80% full, so there is little to spare even so. The later sittings had other regressions, or machines that lost half of their time. On those the lead moved often, and no machine was fit for it.
`kWithTwoLeads` in those tests now says that it has another lead, which it had left out.

## The rule for heavy stripes is deleted

The same build ran with and without it on 44 machines, in turn, at 4 M rows a second. The rates were alike.

| | p99 of the two runs, ms | Hand-overs |
|---|---|---|
| With the rule | 975 and 2,135 | 3 and 7 |
| Without it | 1,481 and 253 | 4 and 0 |

Two runs of each that overlap do not show that it harms. But they show no gain either, and it cost a field in each `Ack`, a second margin, and a comparison in which added work could be negative. Our wrong guess was that the one traced run, with a robbed leader beside an idle follower, was the usual case.
`bench/alternatives/heavy-stripes-first.patch` puts it back, with its test.

The fifth form's other parts stay, and were in both builds: `WorkShares`, the bound of 0.2 cores, and a follower's report of its latest load. That bound was lowered for 24 stripes, and we have not tried 0.3 again with 12. The field is sent as zero, so the wire is as it was.

## The first attempt

A sketch scored each machine by its oversleeping, half its stolen time and its lack of idle cores. It also had a fading memory, a count of each machine's leads, and a price that doubled with each change. These are its figures, from single runs on six shared cores.
A throttled server runs for 5 ms in 30. Cells give the settled p50 / p99 in ms.

| Scene | The old rule | The sketch | Decided after |
|---|---|---|---|
| Throttled leader, 64 senders | 60 / 102 | 9 / 14 | 1.3 s |
| The same, 256 senders | p99 608 to 5,436 | p99 47 to 50 | 1.4 s |
| Throttled follower | 9 / 13 | 9 / 13 | No move |
| All three throttled | 76 / 131 | 80 / 135 | No move |
| The leader loses a third of its core, in slices of 6 ms | 10 / 45 | 3 / 6 | 2.8 s |
| Three stripes, two slow machines | 11 / 81 | 7 / 26 | 2.3 s |

On 44 machines it took the headline's p99 from 100 to 59 ms in one pair of runs. But it made the large load worse: at 2 M rows a second, rows waited 1.3 s after one hand-over and 5.5 s after another, and at 4 M/s it committed 2.85 M/s on 12 stripes, where fixed leaders on 8 had committed 3.55.
Stalls that followed the lead moved it four times in 38 s. Stolen time alone also misled once: 35% was stolen, with a p99 of 8 ms.

## Changed tests

| Test | Change | Why |
|---|---|---|
| `SlowMirrors.LeaderWhoseTimeIsStolenKeepsTheLead` | It was an expected failure, and now demands a wait under 150 ms. Its stalls use the simulator's new `steal_for` | The simulated machine had no count of stolen time, and the fix reads that count |
| `Leeway.OutlastsSecondsWithNoLeader` | It asks `is_overloaded()`, and passes no processor time | `any_overloaded()` is gone. With one mirror the two were the same |
| `SlowMachines.OnlyAVerySlowLeaderAddsToAPileAndThenRests`, `.APileOfLeadsIsShedWithNoLoadAndPreferenceDoesNotRebuildIt` | The leader that must stay loses 25% of its time, and not 40% | The fourth form moves a leader that loses 40%, on purpose |
| `FullMachines.ALeadGoesOnlyWhereItWouldBeClearlyBetterOff` | A robbed leader must leave in 1.2 s, and not 2. Its helper also counts the shedding of a pile as a move | The same |
| `FullMachines.TheHeaviestStripeTakesTheBestMachineAndALighterOneMakesWay` | Deleted | Its rule is deleted |
| `WorkShares.GoByWhatEachMirrorLogsAndForgetOneThatHasLeft` | It no longer checks the lighter leads' time. It shows that a stripe is forgotten by the share of the one that is left, and not by a count of leads | Those two figures went with the rule |
