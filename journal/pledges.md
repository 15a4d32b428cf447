# Restarting beside an absent mirror

**The problem.** A mirror that restarted while another was away stopped the stripe until that one came back. No test of its own disk can tell it that the disk has not gone back, and the absent mirror may be the only other witness of a commit.

| Option | Verdict |
|---|---|
| Trust a disk that was closed cleanly | A snapshot of a closed disk looks the same |
| Keep a note in the machine's memory | It covers neither a reboot nor a lost disk |
| Change the membership to two | The change would itself be on the disks that can go back |
| A pledge, held in the third mirror's memory | Chosen. Memory cannot go back, only go blank, and then the old rule holds. `pledges.hpp` has the rules |

None of the others was built. A review had proposed the pledge, and had checked a model of it with no delay between making and holding it, no copies and no replaced processes. Those three needed more rules, which were all found by reading.

| Gap | Rule |
|---|---|
| A report from before a pledge looks like its release | Pledges and withdrawals are numbered, and the holder echoes the number |
| The holder gives up its log for a copy, and the floor of a starting mirror falls to nothing | It drops its pledges with its log. The starting mirror keeps the position that was vouched for as the absent one's |
| A mirror moves, only the holder knows, and then the holder's disk goes back | A move still needs both others |
| The holder is replaced while it is cut off, and later vouches for a mirror that has lost its disk | A new process takes word of a pledge only on a connection that it made itself, to the address in its URL, [or once the third has answered](bugs/stale-url-keeps-pledged-mirrors-down.md) |

That last rule was not enough. To an empty mirror, a holder that was replaced looks exactly like one that was not, and a unit that still has the old URL leads to it.
[A tester lost rows that way](bugs/replaced-holder-vouches-for-empty-mirror.md). So a holder's word now counts only for a mirror whose file is sound, and which therefore knows of every replacement.

## When to pledge

A pledger is useless to the absent mirror until its holder releases it. If that mirror has ended, this costs nothing, since its next start needs both others anyway. So a refused connection is enough after 0.2 s. It must be a refusal, and at the address which that mirror last gave:
other errors come from partitions too. If the mirror is only silent, a partition that moves straight from it to the holder stops a stripe that would have gone on. So silence takes 30 s. A mirror that is told to stop has nothing to lose, and pledges at once.

## Evidence

| `spec/check mirror TERMS=2 PLEDGES=1` with | Million states |
|---|---:|
| `ENTRIES=1 RESTARTS=1` | 1.4 |
| `ENTRIES=1 RESTARTS=1 OLD_COPIES` | 14 |
| `ENTRIES=1 RESTARTS=2` | 22 |
| `ENTRIES=2 RESTARTS=1` | 28 |

None found a violation. Two pledges with two restarts did not finish in 500 s. All five removals fail. `PLEDGING_WHOLE` needs two restarts and 8 million states, so it is not in the test suite.

`fablock-mirror-search --absences` ran 450 seeds, with 2,714 restarts beside one mirror and 1.5 million writes, and found no violation. Before that it had found [two candidates in step](failover.md). Scripted tests notice the removal of each of the eight rules in the code.
