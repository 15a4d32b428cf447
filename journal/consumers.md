# Named consumers

## The problem

A follower leaves its cursors to its caller. In a trial, the user kept them in a file and could show no lag, where Kafka and NATS list each consumer's. Retention could overtake a reader with no warning.
The cursors must be stored all or none, a deposed copy must not set them back or forward, and a tool with no seat must read them. A consumer may have 65,536 columns, of which a commit moves one or all.

## Where the cursors lie

Only the last option was built. The other figures are calculated.

| Option | Why not |
|---|---|
| Plain bytes, with a slot for each cursor and a transaction for each commit | A transaction writes at most 512 KiB, and much less in a region with many domains. 65,536 cursors take 1 MiB with their offsets, so a commit would not be whole. And a reader with no seat can be starved by a consumer that commits without a pause |
| A source in each followed column, whose offset is the cursor | A commit would take every moved column from its steward, and nothing would make it whole |
| A column of commits, written through a source | Sources shut out earlier openings already, and a commit could go to a steward. But any refused or doubtful row closes a source, and to open it again would shut out a newer opening. So a consumer could not simply try again after a revocation |
| **A column of commits, written under its lock** | Chosen |

Under the lock a committer first reads whatever it has not seen, which is usually nothing. That one step settles a commit whose outcome was unknown, and finds a later opening. So there is no token, no new stored line and no rule in the restore: the column goes back like any other.

An opening's number is its grant's epoch, which restores keep unique. A full row replaces the moves once they take twice its size, so it adds at most a half to what commits write.
The truncation is left to the next commit, which then also makes up for a writer that died before its own.

An opening builds its follower before it takes the lock, so that a mistyped name shuts nobody out, and the lock is held for one row. It must then seek to whatever the earlier opening committed meanwhile.

## Choices of behaviour

| Question | Choice | Why |
|---|---|---|
| Where does a new column start? | At its head | From 0, each of 65,536 columns with limits would first raise `truncated`, and would count as overtaken |
| What of a column that an opening leaves out? | Its cursor stays until the column is removed | One wrong deployment should not make a consumer read everything again |
| May a commit go past what was read? | Only after `seek` | Otherwise a mixed-up cursor skips rows silently |
| Does a shut-out consumer learn at a read? | Only at its next commit | It would have to follow its own column. What it reads meanwhile is only read twice |
| What is the warning based on? | The unread rows' size or age over the limit | The unread share of the rows that are kept is 100% for any new consumer of a column that is nowhere near its limit |

A column does not count its rows, so its lag is in bytes. The metrics are for each consumer and not for each column, since 65,536 series would swamp a scrape.

## Figures

From Python, through a lone server on loopback with no disk, on a machine whose load was 80. Commits are medians, and the rest single runs.

| | 1 column | 65,536 columns |
|---|---|---|
| The first opening; a later one | 3.3 ms; 1.5 ms | 259 ms; 199 ms |
| A commit of one cursor | 0.35 ms | 0.22 ms |
| Of 1,000; of all | | 0.64 ms; 2.3 ms |
| `fablock consumers`, caught up; behind in every column | 0.02 s; 0.03 s | 0.52 s; 0.91 s |
| The consumer's domain | 64 KiB | 2 MiB |

Python's calls are thin, so C and C++ were not timed.

## What the tests found

- The table of calls crashed at once. A commit that is cut short empties its guard, and `with_all_locked` then gave that guard back. No earlier body had appended under it.
- I first counted the creation of the domain as a change, so a full disk gave `unavailable` and not `no_space`. Now a consumer exists from its first row, and a failed first opening may leave an empty domain.

The simulator kills a committer and pauses one at every third step, and fails servers under a consumer that opens again and again. Both rules have a removal, and each was tried and caught.
Seven runs on three real mirrors with three stripes killed mirrors, the consumer and an [import](import-and-export.md) at random, and one paused the last two past their lease. No row was skipped, and no commit undone.
There is no model, and no place in the fault search: the rules rest only on the lock and on appends, which have both.

## Tests that changed

| Test | Change |
|---|---|
| `tests/calls` and `tests/bugs/call_table` | They have rows for the new calls. What they compare before and after a call includes consumers, but not an empty domain of one |
| `tests/cli/test_sizes.py` | It has a step with a consumer of 4,100 columns |
| `tests/structure` | The new header has its layer, and `Consumer::committed` is listed as touching no region |
