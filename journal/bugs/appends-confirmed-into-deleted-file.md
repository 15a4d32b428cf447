# appends-confirmed-into-deleted-file

State: fixed.

**Who found it.** A model that checked the manual against the programs. It stood there as a caveat.

**How it showed.** A region's file was deleted under a peer, and 197 more appends were confirmed in the next 246 ms.

**Cause.** Peers look for their file every 250 ms.

**Fix.** A life's `Fabric::complete()`, which comes before every receipt and grant, now asks the kernel whether the path still leads to the file. If not, the life ends. At first it asked only for the count of links, which missed a file that is moved aside or keeps another name, as on NFS.

The lock's own steps that answer nobody do not ask: a waiter's announcement, the release's search for an heir, and the grant that an append takes for itself. Each is marked as an `InterimStep`. So a `lock` asks once, and so does the unlock or the append, after its release has landed. An append to a file that has just lost its name may therefore end as `unknown`, where its grant used to be refused.

**Test.** `test_appends_confirmed_into_deleted_file`, for four ways of losing the name, an append and a submission, and both back ends. `test_no_grant_comes_from_a_deleted_file` has the grants, and `test_each_answer_looks_at_the_path_once` counts the looks.

**Cost.** An append by path makes one system call, where it made none. While it made two, from Python on a crowded machine, its processor time rose from 6.7-7.1 to 8.5-10.5 µs on the shim, and from 5.3-5.7 to 7.6-8.4 µs on `direct`, in three runs each. The look at the path made those four, until it remembered the file's numbers. With [the read past the tail](page-that-went-back-repeats-epochs.md) and [the telling of the state folder](restarted-container-misses-disks-rollback.md), which came at the same time, an append from Python on ext4 went from 9.2 to 13-17 µs, in six runs each on a crowded machine. A DAX device and a server's clients pay nothing.

While every `complete()` asked, [the main job lost its rate](../plan-of-format-5.md#what-the-second-pass-cost). Three alternating runs on 32 quiet cores gave these thousands a second, with p99 in ms:

| Build | `lock` | `append` | `lock` beside 32 busy programs |
|---|---|---|---|
| 82d99659 | 399-400 (0.16-3.2) | 399-400 (0.29-3.2) | 325-390 |
| d1461a1b, which asks in every `complete()` | 384-399 (23-241) | 369-399 (78-541) | 191-234, with up to 227,000 timeouts |
| The same, with only `fstat` | 399 (0.19-8.5) | 382-400 (1.2-755) | 236-265 |
| The same, with no look | 399 (0.17-0.20) | 399-400 (0.19-3.6) | 266-343 |

The interim steps changed the count of looks as follows, for 40,043 rows from 8 peers into 16 columns. A preloaded `stat` counted them by their callers.

| Looks | `lock`, before | `lock`, after | `append`, before | `append`, after |
|---|---|---|---|---|
| At a grant, inside the lock | 40,107 | 40,126 | 40,112 | 97 |
| While choosing an heir, inside the lock | 6,705 | 0 | 6,870 | 0 |
| At a waiter's announcement | 4,763 | 0 | 4,975 | 0 |
| After the release | 40,043 | 40,043 | 40,043 | 40,043 |
| All, with the setting up | 92,789 | 81,278 | 93,285 | 41,316 |

The look for a grant that reaches a caller cannot leave the lock, since the path may go while the caller waits. `append_all` and the serving of mailboxes still ask more often than they must.

**Not chosen.** A look at the end of each public call would miss receipts that another thread gives out, and whoever forgot it would be wrong, not slow. The file's time of change would spare most walks of the path, but misses a folder that is moved. A look at each counted write would cost one call for each store on `direct`. `inotify` needs no call, but its word can come after the next receipt.
