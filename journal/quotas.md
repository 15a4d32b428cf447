# Limits that rise while the region runs

The 65th peer was refused, and then so were `backup`, `grow` and `rm`. The 4,097th domain was refused too, and the only way out was to copy the rows to a new region.

Moving domains in a live region would have had to part the index from the place in about 60 files. So a mirrored region now gets the largest layout at once, in a sparse file, and the three limits are words that a resize raises.
[The banks](banks.md) say how seats are opened safely, and [a restore into another shape](reshaping.md) serves every other region.

## What the size counts

| Option | Why not |
|---|---|
| An equal share of `--size` for each stripe, as in a fixed region | With 24 stripes the default of 64 GiB would refuse a domain of 3 GiB |
| The highest address in use | A deletion would give nothing back |
| **The sum of the domains' extents** | Chosen. Each stripe's ledger counts its pages, and `check` audits the count |

A creation through servers reads every ledger and the quotas' line with its first batch, so the quota costs it no round trip. The quotas are only policy, so a damaged one counts as the layout's limit.

## What was sized by the geometry

| What | By the layout it would have been | Now |
|---|---|---|
| A peer's sweeping threads, with 24 stripes | 72 | 24, by the quota of domains when it joined |
| A steward's survey of its office's slots | 43,691 lines in each term | Up to the quota, from a copy of it on its own stripe |
| The heads of a steward's look, its requests and its reading of revocations | 1,024 seats | The open ones |
| A reading of the roster, and the pauses that follow from its cost | 1,024 seats | The open ones |
| Whether a repairer reads every slot, and whether a steward is always patient | By 1,024 seats | By the open ones |
| The bound N of promise 5, when a roster is out of date | A turn for each of 1,024 seats | For each open one |
| Hash buckets | 32 MiB | 1 MiB |
| Offices of a stripe | 16, with 3.3 MB of lines to format | 1, since servers use only the first |
| A sender's ring | 256 KiB | As in a fixed region with the first quota of peers |
| A redo area | 508 KiB | 512 KiB, as with the default shape |
| The tables of a backup, a restore and `status` | An entry for each of a million indices | By the quota or the highest index |
| Dense columns | None with fewer than four stripes, which have over 2 TiB each | Decided by the column's own size |
| `init --force` | A pass over old slots | [Nothing](banks.md#what-a-blank-slot-is) |

The design gave every seat a ring of 2 MiB. For 256 peers that would have doubled what a leader cycles through its memory, so the first quota decides, and the header has it.

## What is still larger

These are of a region with the default quotas and one stripe, behind three mirrors in memory, in one run each of the quick build on a crowded machine. Times are the processor's, in the client.

| | A fixed layout | The layout for servers |
|---|---:|---:|
| The file after `init` | 776 KiB | 2,136 KiB |
| The same with 24 stripes | 2.4 MiB | 14 MiB |
| Opening and closing a table | 7.1 ms | 8.2 ms |
| Creating 4,000 domains | 155 ms | 147 ms |
| The memory of that peer | 50 MiB | 40 MiB |
| An idle peer | 1.4 ms a second | 1.5 ms a second |
| A backup of those domains | 0.70 s, and a file of 20 MiB | 0.55 s, and 5 MiB |
| `check` | 0.10 s and 43 MiB | 0.12 s and 62 MiB |

So the aim that nothing is larger is missed for an empty region. Each stripe's footprints, flags and senders' lines are written for all 1,024 seats, which is 0.45 MiB, and so are the seats' own lines and 1 MiB of buckets.
They could be blank too, but each would need a rule of its own, and a late write of an empty footprint could hide a holder. A first connection, `status` and the taking of an office also still read a line or a revocation for all 1,024 seats.

A format, a backup and a restore map the whole file, and so need 8 TiB of addresses. The thread sanitizer has about 1 TiB, which nobody had foreseen, so its builds lay out a thirty-second of the size and the domains. A process under a low `ulimit -v` is refused.

A peer that joined before the quota of domains rose past 16,384 in a stripe keeps one sweeping thread for that stripe, and its helpers, until its next life. Raising `--peers` above the quota's need costs what such a region always did.

## Seats for the tools

| Option | Why not |
|---|---|
| Tools work with no seat | They need locks, and a lock needs a slot |
| A tool revokes an idle peer | It would end a stranger's life |
| Take a seat from `--peers` | A program that fills every seat would break |
| **Lay out more seats than were asked for** | Chosen. It cannot help an older region, or one with 1,024 peers |

On `direct` the hosts have equal runs of seats, so each run gets one more at its end. A tool tries those seats last, so in a region that is not full it behaves as it did.

## Tests that changed

| Test | Change |
|---|---|
| `cli/test_looking.py::test_revoke_needs_a_real_seat` | Asks for seat 17, since a region for 16 peers now has a seat 16 |
| `cli/test_sizes.py` | Has a step for `restore --to`. It lists the options of `resize`, and the two of `restore` that are for a device, as not depending on the size |
| `audit/drills/storage.py` | Looks for a word in the written parts of a file, where it read all 8 TiB |
| `audit/clients/lines.py` | Knows where a region for servers has its records and slots |
| `server/exposure_test.cpp` | Its region for 8 peers has 9 seats, so the seat that is refused is seat 9 |
| `faults/cluster.hpp` | Can make several stripes |
| The simulator | In a world with this layout, the memory is sparse and an administrator's discard takes no steps. The stand-in for a backup's file has holes too |
