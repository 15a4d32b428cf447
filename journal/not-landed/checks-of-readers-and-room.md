# Independent checks of shared holds, seats, resizing and upgrades

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

A model that wrote none of the code tried these as a user would, with the command and the Python module, on real processes of one busy machine.
It found no second owner, no writer beside a reader, no lost or doubled row and no dead end. The runs were short, so they say little about rare faults.

The old files and the first list of calls were tried on 1059c301. The rest ran on the seats' branch just before it landed.
**Nothing here ran on the final commit**, which also has the stewards' quicker start and the servers' new way of reserving their logs.

## Shared holds and seats under faults

Workers took shared and exclusive holds of three plain domains and two columns, from threads and asyncio tasks, with tries, short timeouts and cancellations.
They also submitted rows with and without sources, and grew domains. Workers were killed or paused several times a second, and the steward or a mirror was killed now and then.
Each run took three backups, which were restored into three stripes and compared with one of the live columns.

The record was checked for holds that overlapped, epochs out of order, stale or torn values, a change under a reader, and rows that were lost, doubled, out of order or present though refused.
The checks were not tried on forgeries.

| Back end | Workers and idle peers | Seconds | Faults | Rows | Violations |
|---|---|---|---|---|---|
| Shim | 6 and 0 | 15 | 49 | 717,691 | 0 |
| `direct` | 6 and 0 | 15 | 44 | 216,286 | 0 |
| Mirrors | 6 and 0 | 15 | 46 | 8,719 | 0 |
| Shim | 20 and 54 | 9 | 30 | 340,184 | 0 |
| `direct` | 20 and 54 | 9 | 32 | 413,956 | 0 |
| Mirrors | 20 and 54 | 9 | 24 | 5,634 | 0 |

In the last three, the second bank of seats opened as the workers joined, and workers sat in it. The mirrors' files were in memory.

About 50 calls and commands were then made beside a reader, by path and through mirrors, some with a writer waiting too. They included a fork, nested `run` commands and killed `run -s` commands.
In a full region, `backup`, `rm`, `truncate` and `grow` worked, as did six growths at once. Ten backups under load, of which four were paused for 2.5 s, each showed one moment.

## Resizing

The source had wrapped, grown, emptied and deleted columns, 30 sources, retention, a dataset with added columns, and 600 tokens.
On the shim and on `direct`, 22 shapes each gave the same contents or a clear refusal. So did a resize of a resize, and 25 runs that were killed at random and repeated.
A live source, a full disk and four bad targets were refused, and the source's bytes did not change.

## What was released

| Made by | Opened whole |
|---|---|
| 988abf3 | By path, on `direct`, and from a killed server's file |
| 75ab827 and 354f4fdc | The same, and from killed mirrors' files, from a backup, and by `restore --to` of a region or a backup |

Rows, positions, tokens, plain bytes and a dead holder's dirty notice were compared. Of a dataset, only the bounds and the number of rows were.
`restore --to` of the region of 988abf3 asked for `--accept-loss` because of a deleted column's pages, as the manual says it will. It was not repeated with that option.

Three mirrors of 354f4fdc, with two stripes, were upgraded one at a time under six clients of that release, once with SIGTERM and once with SIGKILL.
The load was light, at about 400 rows a second. No call failed, and every row was there once and in order. The slowest turn of five calls took 0.23 s, or 3.3 s in an earlier run on the overloaded machine.

## Finds

- The guide said that reads, snapshots and settling do not wait for readers. But `settle` and a snapshot with a `hold` timed out behind a writer that was waiting for readers, and by reading, so would `read_all` and `bounds_all`. The guide now says so.
- In a full region, an error from `grow` or `truncate` can call the holder "this process". It is a known issue, with no test yet.

## Not checked

- The programs in the manual of 354f4fdc were not run.
- Shared holds were not tried from C or C++, and neither the bound on bypasses nor the 250 ms was measured.
- No region had more than about 75 peers. No fault was aimed at an opening of seats, and no disk filled during one.
- No resized file was served, and no domain was deleted under the faults.
