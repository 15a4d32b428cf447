# What the audit found on formats 2 and 3

[The manual](../docs/audit.md) describes the audit, its load and its faults. These are the results that it used to print.

## On format 2

On one crowded 32-core VM, `--seconds 20` made 3.3 million calls under 1,039 faults. On 14 separate VMs, at least 2 ms apart, two runs with two
mirrored stripes each made 224,000 calls. Those runs were of format 2. "Held" speaks only of this load and these faults: the
[known issues](../README.md#known-issues) break several of the promises in other ways.

| Promise | Checks | Tried under | Result |
|---|---|---|---|
| No two owners hold overlapping epochs | `one-owner`, `lives`, `fork` | Load, all faults | Held |
| A revoked holder's writes and rows never land, and it is told | `revoked-writes`, `revoked-rows`, `revoke`, `dead-guards`, `loss-notices`, `revocation`, `fencing` | Load, all faults; drills | Held |
| Epochs rise, and an owner sees every write of the last | `epochs`, `visibility` | Load, all faults | Held |
| The next owner is told dirty after a crash, and not after a clean unlock | `dirty`, `clean`, `notice` | Load, all faults | Held |
| A revoked holder's domains are reclaimed within 250 ms | `reclaim`, `sweep`, `last-peer` | Load, or idle and paused survivors; no other fault | At worst 135 ms on one machine, and 213 ms on separate ones. Earlier runs on the crowded VM took **328 and 370 ms**, once each |
| A waiter is passed by at most N grants | `fairness` | Load, all faults | Held |
| A committed row is there once, at its position, whoever commits it | `committed`, `whole-rows`, `offers`, `large-rows`, `lines` | Load, all faults | Held for 927,414 rows, and 72,395 on separate machines |
| A peer's rows keep their order, and none lands inside another's hold | `order`, `side-by-side`, `holds` | Load, all faults | Held |
| `not_committed` and `settle` are right. Submissions are retried, and each has one receipt | `not-committed`, `no-false-no`, `tokens`, `receipts`, `settle`, `old-tokens`, `queues` | Load, all faults; drills | Held. No submission ended `unknown` |
| A row under a guard never lands after that guard's next owner has come | `guarded-rows` | Load, all faults | Held |
| Readers see all committed rows and no others. Truncation drops what it names | `lock-free-reads`, `fresh-reads`, `truncation` | Load, all faults | Held |
| A peek shows what an owner left. A transaction lands whole or not at all | `peeks`, `transactions` | Load, all faults | Held |
| A dataset's appends and retention are all-or-nothing, and its snapshots consistent | `dataset-rows`, `dataset-scans`, `retention` | Load, all faults | Held |
| A source's successor goes on exactly, and shuts its predecessor out. A restore closes it | `sources` | Drills: workers are killed or left running on every back end, and paused through a server | Held |
| Growth keeps everything. A live backup shows one moment | `growth`, `backups` | Load, peer and machine faults | Held |
| A failover or a server's restart ends no life, dirties nothing and leaves nothing in doubt | `failover`, `spared-lives`, `spared-domains`, `server-pause` | Load; servers, mirrors and their machines fail, but no peer | Held |
| A life ends only by an operator, a wrong disk, or its own silence or cut link | `lost-lives` | Load, all faults. With leases of 2 s, every fault that is shorter | Held on one machine, with leases of 1 s or more. Shorter ones were not judged |
| A failover takes under a second | `failover-wait` | The same, one mirror at a time | **Missed** in one of 19 faults on separate machines: 1,080 ms for an append, a submit and a lock in turn, when the leader's replies to the peers were lost. The rest took up to 833 ms |
| Each peer has its own lease, and a shorter pause costs nothing | `leases`, `short-pause` | Drills. Leases are mixed in the load | Held |
| A call gives up neither early nor late, and a stop cancels it | `deadlines`, `waits` | Load, all faults | Never early. At worst 146 ms late on one machine, and 454 ms on separate, busy ones |
| Dropped rows leave the file, and a new domain is blank | `erasure`, `zeros`, `blank`, `deletion` | Load, all faults; drills that search the files | Held |
| An old disk is refused. A restore repeats no epoch and no position | `old-disk`, `restore`, `durability`, `causes` | Server faults; drills with a lost stripe and two lost mirrors | Held |
| A killed restore can be run again. After a loss of power, a restore keeps the synced rows | `restore`, `power-loss` | Drills: by path, and killed restores through a server too | Held |
| A version 1 region opens whole | `migration` | Drills: mapped and served, with migrators killed and paused | Held |
| Only documented errors occur, nothing stays locked, and `status` and `check` are right | `errors`, `kills`, `recovery`, `status` | Load, all faults | Held. On separate machines `errors` flagged clients that began before `prepare` had made their domains |
| Bad input, damage and strangers get a clear error, and cost no row | `limits`, `damage`, `format`, `slips`, `refusals`, `wire` | Drills | Held |
| `fablock run` ends its command before the next grant. Threads and Python's guards are safe | `run`, `threads`, `python` | Drills: kills, signals, revocations, a cut link | Held |

## Every promise, on format 3

Two models that had not written the code checked 125 promises of this manual with recorders of their own, on one machine and on every back end. Their main records had about 200 scenes, 24 million rows and 20,000 faults.
71 promises held, 30 held as far as they were tried, 23 were missed, and one, that the lock uses no read-modify-write, was not judged. A promise counts as missed if a
[known issue](../README.md#known-issues) plainly breaks it, even where the record did not show that.

| | Held | Held as far as tried | **Missed** |
|---|---|---|---|
| The five promises | dirty after a crash |  | one owner; epochs rise and writes are seen; reclaim in 250 ms; at most N grants pass a waiter |
| Locks and membership | epochs of a name made again; a guard's reads and writes; the flag after an unlock; rejoining; `try_lock`; `lock_all`; a peer's threads; short pauses; revoking the silent and the exited; the first joiner after all have crashed; `fablock revoke`; `Mutex`; forks; notices of loss; the revoked are told | standbys; no clock; joining; waits for one's own lock; a failed write to the table; serving holders | dirty until marked clean; a dead guard fences its thread; the sweep's 250 ms; reclaim at once for a waiter |
| Deadlines and errors | stops; silent servers; `submit` does not wait; closing; never early; guards after `unavailable` | deadlines | errors and `transient()`; a submitted row needs no further call |
| Rows | refused rows never appear; `settle`; whole rows; one moment across columns; positions grow; truncation; erasure; exactly once; order; `flush`; no stranger's row in a hold; receipts at an unlock; rows or plain bytes; repair by the next owner; drafts | reads with no lock; damaged rows; tied calls; mailboxes | committed rows stay; submissions fail only for a lasting cause; fenced rows never land late |
| Plain bytes | transactions; transactions under a guard; peeks; a peek's reads agree |  | a peek harms nobody |
| Datasets | a dataset's appends; snapshots; `drop_before`; values | a dataset's reads |  |
| Names, growth and backups | names; removal; growth; backups beside long holders; sizes and `remove_all` | a backup's moment; a backup's file |  |
| Disks, servers and mirrors | peers' crashes; `init` and replaced files; a server's writes; a server's restart; the loss of a mirror; mirrors' loss of power; failed restores and formats | restores repeat no epoch; `check`; fencing on `direct`; full disks; a server's mending and erasure; two mirrors before an answer; hand-overs and moves; `direct`'s set-up | old copies by path; damage; a lone server's old files; what a restore keeps; a stripe's outage |
| The command | `fablock append`; looking takes no seat; `settle` and `cat`; `status` and `metrics` | `run`'s signals and statuses; `run`'s freeze | `run` ends its job first |
| Security | modes; loopback; secrets; malformed requests; foreign files; copies of a `direct` file | `--unmirrored` and the unit | readers can only look |
| Interfaces and upgrades | migration; a path or a URL; old peers beside new; C's handles | platforms and sizes; the shim's hazards; Python's exit; Python's rows and asyncio; limits | C and Python keep the C++ rules; Ctrl-C in 50 ms |

These misses were measured:

| Promise | Result |
|---|---|
| The 250 ms | At worst 101 ms by path and on `direct`, and 227 ms through servers that did not fail. With mirrors failing too, on busy cores, a waiter took **614 ms** and the last domain **7.3 s** |
| Ctrl-C in 50 ms | Up to **52 ms** |
| Damage, and what a restore keeps | One flipped bit and a growth lost a confirmed row. That is fixed. Damage can still give `unavailable` in place of `corrupt` |

No other record showed two owners, a missing dirty notice, or a row that was lost, doubled or wrong. [The journal](last-check.md) says what was not tried.
