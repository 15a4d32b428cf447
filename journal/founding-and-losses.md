# Founding, and the loss of two disks

Ten bugs lost acknowledged rows under mirrors. None was in Raft. All were in the moments around it: the first election, the first copy, a restore, and a second
lost disk. Each time a mirror read a right from something that was missing.

| It saw | It concluded | What it needs now |
|---|---|---|
| No write in its own log | Nothing was ever acknowledged, so it may found the stripe | It has not stored "founded", without which nobody is served |
| No `mirrored` bit in its label | It was a lone server, and may commit alone | The ledger says that clients wrote to this file |
| No route to the third mirror | The second may be wiped | The third was last known to have a log |
| No loss in the reports that it had | It may be elected | The voter counts the losses too |
| No fault in its own file | Its disk is not old | Neither of the others knows a start that the disk does not |

`src/server/mirror/founding.hpp`, `group_reports.hpp` and `incarnations.hpp` have the rules.

## Founding

| Option | Verdict |
|---|---|
| Look at what is left of the other two logs | It helps only if their files survive. With both simply gone, the idle mirror still founds |
| Store "founded" as soon as all three have answered | The one mirror with a file restarts before its first copy, finds two empty ones, and demands a restore of a stripe that never served |
| A second stage, "all three are founded", so that a file with neither is known to be old | Designed and dropped. Such a file has also forgotten a start, which is caught anyway |
| A follower stores it before it takes anything from a leader, a leader once another has its log, and nobody is served until all three have | Chosen |

A mirror reports that it is *not* founded. So one of format 2, whose spare bits are zero, holds nobody up, and the wire needs no second dialect. Format 2's hard state
is converted by the old test, whether the log has a write. In one trial, which is not in the suite, two stripes were upgraded one mirror at a time under a client of format 2, with a restart of an old mirror
and a new mirror's empty disk in between. Every row was kept.

Before the founding, files have no common log, and their positions mean nothing to each other. A file that nobody wrote to steps aside for one that somebody did: it counts
as empty, and stays untouched until its copy begins. An extra entry that would rank such logs for Raft was considered. It needed a third kind of term.

## Used files

Three bugs in a row came from choosing between two files that clients had used. Each fix chose more cleverly: first by position, then by visits, and then by ancestry, from the names of the last
256 terms. A review of 0.3 left two leads against the last: 260 idle starts looked like a parting, and a stale file could win if both mirrors restarted at one moment. Reading for those showed a third.
A file that was written through a server always beat one that was used by path, so rows that the original took by path after it was copied were wiped in silence.

The rule now is that nothing chooses. Used files go into a founding only if they are known to have the same last write. Otherwise all three mirrors wait, the blank one too, so that it can neither vote for one of them nor
tell a client that an election is under way.

| Option | Verdict |
|---|---|
| Keep the ancestry, with a longer memory | Any bound has the same edge, and the race stays |
| Compare the last write as it is derived from the terms' names | No stored field. But after 256 idle starts the name is gone, so equal files would still wait |
| Keep the last write's term in the lineage, and drop only idle ones | The lineage would have gaps, and a client that saw a dropped term would be told of an old disk |
| Store the last write, an index and a term's name, at the end of the state | Chosen. It costs 16 bytes, and two stores for each entry. A mirror of 0.3 ignores them in a copy |
| Never found from two used files | The shortest. But a restored backup that was copied to each machine would wait for nothing |

A write with no name equals no other. That covers format 1, and a file of format 3 that was started 256 times since its last write. A file that was used only by path has no terms, so its restore number is the name and its
visits are the index: a copy can be used by path only after a restore, which gives it another number. That holds only if it was closed, since a peer writes between visits.

**A wrong guess.** The review expected the rule to end the race by itself, and it does for two used files. But an *unused* file had the same race. It counted as empty only while it had not stored "founded", which a follower
stores before its copy begins. If both restarted then, and the leader's first entry was not on disk, the unused file's idle starts won the election. Now the rules hold for as long as neither log has an entry of a mirrored
term. `Losses.AnUnusedFileDoesNotWinTheFoundingWhenBothRestart` has that schedule. `Founding.KeepsTheUsedFileWhoeverRestarts` draws the files and the restarts at random. It passed 1,500 seeds, and fails within its usual 100 without that rule. Two other cures were weighed, and not built. A leader could say nothing until its first entry is stored, but a slow disk would then cause elections.
A founded mirror could go on reporting its file as used, but then two followers with fresh copies would count as lost beside a founder that may no longer lead.

**What it costs.** A stale copy that is left beside a moved server no longer gives way by itself, and neither does an older copy that was used by path. The operator moves one file away. The code is no shorter than the ancestry's
was, since it has to name writes by path and close the race.

## Floors

A mirror's marks must know the last restore's floors, or a backup that was restored too low elsewhere is served there. Only the leader hears the restore's note, so 0.3 sent the floors in every report. A mirror of format 2 took them
for part of the address. To spare it, mirrors did not read floors from the table as a lone server did, and so forgot a restore from before format 3.

The floors are in the catalogue's root, which every mirror of stripe 0 has. So each server now reads them from its own file whenever it saves its marks and after each checkpoint, and the end of a restore asks for a checkpoint.
That deleted a mutex, two calls of the marks' interface and the floors in reports. It also showed that the servers of `fablock cluster` had never read them. Reading through the page cache of the store was weighed. It needs no checkpoint, but
would turn damage into a fault in the middle of a start. A file that has only another stripe learns floors only by leading a restore, and needs none: a region whose stripe 0 is refused grants nothing.

A report of 0.3 may still have floors or a history before its address, and those are passed over. `test_released_mirrors_are_upgraded_one_at_a_time` runs the real 0.3 program, if `FABLOCK_RELEASED` names it. It upgrades two stripes after
a restore, and at each step empties the new mirror's disk and kills each old one, under a client of 0.3. Both orders passed, and one of them 50 times more.

## Two old disks

Both others write down each start before it takes part. So a mirror whose disk has gone back past a start is told of one that it does not know. It used to shrug, and
start again with a higher number. Now it also stores that it is lost, until it is whole. It keeps its log and may still lead, since it may have the best one. But two lost mirrors close the stripe.

That needed three changes, and the search for two losses found the need for the last.

1. A start is on its own disk before anybody hears of it. Otherwise a crash would look like an old disk.
2. Starts of equal count no longer compete by their random numbers. The first stands. Otherwise half of all old disks would overwrite the evidence.
3. A mirror makes no start until both others have said which they last knew. In the first version it counted up at every launch. Seeds 2075 and 3173 restarted an old disk twice
   before the witness was in reach, and its count passed the forgotten one. That was 3 wrong answers in 1,500 seeds, and one more seed made no progress, which was not traced. After the change there was neither in 3,000.

A blank mirror is lost in the same way, until it is whole and not just until its copy ends.

Two blank mirrors could also follow a leader that they had deposed before they lost their disks, if it had been paused all the while. No vote is needed for that. So a lost mirror that finds another just starting as
lost adopts the next term, which deposes whoever leads. This was found by reading.

**What cannot be told.** Let A and B go back, with their marks, to a moment after C's last contact with them, or within the same start. All three disks are then exactly as they would be had
the three been switched off at that moment, and that cluster must be served. If just one of them has forgotten a start, the three look like a cluster with one old disk, which must be served too. Only a client that saw more can object, and it does.
`Losses.TwoMachinesThatGoBackWithinOneStartLoseRows` shows the loss, as an expected failure.

## Eras

A restore by path did not begin a new era, so a disk from before could outrank it. The founder now takes its era from the file's restore number.

Eras counted minutes, in the upper 32 bits of a term. Seconds would fit there, but a test can go back to a backup twice in one. So a term now has 42 bits of milliseconds and 22 of elections. Each restore number is at least a
millisecond above the highest that the marks know, so on one machine the order does not rest on the clock. Between machines that share no mark, it does. Old terms keep their order and their eras.

The old disk also recalls starts of the history that was given up, with higher counts. Taken at its word, it would have both sound mirrors call themselves old. So a report from an earlier era accuses nobody, and is not
believed about the third mirror.

## The search

`fablock-mirror-search --losses` goes beyond the promise. From the very first start, up to two disks at once are emptied, go back past a start or lose their power under `--memory`, among cuts, pauses and power losses. The stripe may close, but only after two
losses, and the judge must see nothing wrong. A "lone" file in both searches now has pages. It had none, so its copy ended at once and nothing was ever committed alone.

| Search | Seeds | Writes | Violations |
|---|---|---:|---:|
| Two losses | 1,000 to 3,999 | 1.9 million | 0. The stripe closed in 2,031 |
| Two losses, with pages in the lone file | 10,000 to 12,999 | 1.8 million | 0. It closed in 2,053 |
| The same, and `--memory` | 30,000 to 31,499, 40,000 to 41,499, 60,000 to 61,999 | 3.3 million | 0. It closed in 3,394 |
| One loss | 5,000 to 5,599, 20,000 to 21,199, 50,000 to 50,699 | 4.7 million | 0 |

Only the seeds from 50,000 on ran with the fix for [the library's buffer](bugs/restarted-mirror-overflows-buffer.md), which no search could find.

Each of the nine new or changed rules was removed in turn by `tests/mirror/remove_rules.py`. "The voter's own count of losses" survived at first, since the deposing term hides it in the one scenario that had been written. It has a
test of its own now. `spec/mirror.pml` still models only the four rules for one old disk.

## Costs

- A start takes one more exchange of reports, and a sync before anybody hears of it.
- A new stripe is not served if one mirror dies between starting and hearing the first leader, until it is back.
- Two old disks need a restore even if the third has everything, since it cannot know that.
- A follower that needs a copy waits while the third is empty and away.
- The hard state has 8 more bytes, and a report four more bits.
