# stalled-disk-outlasts-deadline

State: fixed.

**Who found it.** The long fault search through word servers, in 3 of 1,500 seeds.

**How it showed.** Behind a disk that had just stalled, `lock()` timed out up to 1.25 s late. The release kept to 250 ms.

**Cause.** The fix of [slow-disk-refuses-tries](slow-disk-refuses-tries.md) gave every server that says "working" a second more.

**Fix.** It gets that only until it has answered a write. From then on the patience follows its recent writes, and is at least 220 ms.

**Test.** `TwoStripes.AStalledDiskOrServerStillEndsAWaitAndTeachesNoPatience`, which allowed 1,250 ms and now allows 250 past the deadline.

**Cost.** A call whose deadline passes during a rare sync of over 220 ms times out, where it used to succeed late. At first [tries suffered too](uneven-disk-refuses-free-domain.md).
