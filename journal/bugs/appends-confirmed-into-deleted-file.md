# appends-confirmed-into-deleted-file

State: fixed.

**Who found it.** A model that checked the manual against the programs. It stood there as a caveat.

**How it showed.** A region's file was deleted under a peer, and 197 more appends were confirmed in the next 246 ms.

**Cause.** Peers look for their file every 250 ms.

**Fix.** A life's `Fabric::complete()`, which comes before every receipt and grant, now asks the kernel whether the path still leads to the file. If not, the life ends. At first it asked only for the count of links, which missed a file that is moved aside or keeps another name, as on NFS.

**Test.** `test_appends_confirmed_into_deleted_file`, for four ways of losing the name, an append and a submission, and both back ends.

**Cost.** An append by path makes two system calls, where it made none. From Python on a crowded machine, its processor time rose from 6.7-7.1 to 8.5-10.5 µs on the shim, and from 5.3-5.7 to 7.6-8.4 µs on `direct`, in three runs each. The look at the path made those four, until it remembered the file's numbers. It is the suspect for [the main job's lost rate](../plan.md#what-the-second-pass-cost). With [the read past the tail](page-that-went-back-repeats-epochs.md) and [the telling of the state folder](restarted-container-misses-disks-rollback.md), which came at the same time, an append from Python on ext4 went from 9.2 to 13-17 µs, in six runs each on a crowded machine. A DAX device and a server's clients pay nothing.

**Not chosen.** The file's time of change would spare most walks of the path, but misses a folder that is moved. A look at each counted write would cost one call for each store on `direct`. `inotify` needs no call, but its word can come after the next receipt.
