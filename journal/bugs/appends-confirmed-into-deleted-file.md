# appends-confirmed-into-deleted-file

State: partly fixed. A file that keeps a name is still noticed only within 250 ms, which is a known issue with an expected failure.

**Who found it.** A model that checked the manual against the programs. It stood there as a caveat.

**How it showed.** A region's file was deleted under a peer, and 197 more appends were confirmed in the next 246 ms.

**Cause.** Peers look for their file every 250 ms.

**Fix.** A life's `Fabric::complete()`, which comes before every receipt and grant, now asks the kernel for the file's count of links. With none left, the life ends. That covers a deletion, and a file that is moved over the old one.

**Test.** `test_appends_confirmed_into_deleted_file`, for both of those, an append and a submission, and both back ends.

**Cost.** An append by path makes two system calls, where it made none. From Python on a crowded machine, its processor time rose from 6.7-7.1 to 8.5-10.5 µs on the shim, and from 5.3-5.7 to 7.6-8.4 µs on `direct`, in three runs each. A DAX device and a server's clients pay nothing.

**Not chosen.** A `stat` of the path would also notice at once that the file has been moved. But it walks the path each time, and a moved file still has every row, so that is left to the look every 250 ms. So is a file that keeps another name, as it does on NFS. A look at each counted write would cost one call for each store on `direct`. `inotify` needs no call, but its word can come after the next receipt.
