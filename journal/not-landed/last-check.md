# What was added to last-check.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

Two models that were new to the code checked each promise, in 22 minutes on a machine at a load of 17 to 80. The last section has the result for each. One took the lock, rows, transactions, datasets and

## Every promise, on format 3

Two models that had not written the code checked 125 promises of this manual with recorders of their own, on one machine and on every back end. Their main records had about 200 scenes, 24 million rows and 20,000 faults.
71 promises held, 30 held as far as they were tried, 23 were missed, and one, that the lock uses no read-modify-write, was not judged. A promise counts as missed if a
known issue plainly breaks it, even where the record did not show that.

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

No other record showed two owners, a missing dirty notice, or a row that was lost, doubled or wrong.
