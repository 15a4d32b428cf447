# long-step-starves-stewards-links

State: partly fixed, and the long run has not been repeated. It has no test of its own: the simulator charges no time for a step, and it has shown only on 44 machines or more.

**How it showed.** The long run offered 1.5 M rows a second to 12 servers, with limits, eight followers, appends, large rows and new columns. Server 5 was destroyed at 240 s and drained from 250 s. No call failed for 325 s.
Then one stripe stopped after a change of leader, and at 430 s its senders' queues were full, so all rows waited. We stopped it at 747 s, with 25,164 failed calls and waits of up to 408 s. It never reached its audit.
`fablock top` showed five offices with 51 to 177 terms, where the others had 1 to 7. Senders held three of them, and committed nothing. A second, shorter run stalled in the same way at 213 s, after an ordinary hand-over.

**Cause.** The second run had a trace. Each new steward took its columns, and then received nothing more: its queue stayed at one size, and its oldest pass grew 14 s old. It did not even hear that it had been revoked. It used two-thirds of a core, in steps of about 10 ms.
A new steward must search each full column before it can drop rows, so its parcels wait, and each step walks them all. A step that finds nothing to do then waits for an answer until the next tick, which is at most 4 ms after the step *began*. That time had passed, so the wait ended at once.
The steward's links are tasks of the same thread, and so never ran. No answer came, the parcels went on waiting, and the next step was as long. Its heartbeats stopped too, a sender took the office, and the same happened to it.
In the traces, answers stopped just when the steps grew past 4 ms.

**To repeat it,** run the large load at 2 M rows a second with `--mix --kept-seconds 40`, without the mix's locks, joint rows and creations, and kill a steward after 150 s. Thousands of columns are full by then. Earlier runs were too short for that.

**Fix.** A wait whose time has already passed lasts for the shortest tick instead. The walk is still there, and is the next thing to remove.

| Stewards killed at 150, 165 and 185 s | Result |
|---|---|
| With 64 searches in a batch, and not 2,048 | No stripe that lost its steward recovered, and all rows had stopped by 180 s |
| With the fix alone | The first two stripes recovered, with longest waits of 1.7 and 2.1 s. But from 169 s the hottest stripe fell behind, and its lead moved away and back. It then committed half of its load, on a thread that another stripe shared, and was 38 s behind at the end. The walk is the suspect. The stewards that were killed at 185 s came back too |

**Wrong guesses.** We first blamed the drain's copies, and then one huge batch of reads from a cold disk. `bench/alternatives/fewer-probes-in-a-batch.patch` is that attempt. Earlier in the stage the walk had been [judged harmless](../convoys-of-the-mix.md#wrong-guesses), from a profile of runs in which no column was full.
Stage 3's growth on 24 stripes starved five stripes for minutes, and was probably the same.

**Also seen.** `drain` reported "7.4 GiB of about 4.9" for the hottest stripe, since a copy also takes what is written meanwhile. That copy had not ended after five minutes in either run. It left one server with under 1 GiB of its 24 free.
