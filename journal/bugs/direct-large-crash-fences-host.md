# direct-large-crash-fences-host

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** One worker of 4 GiB crashed, and the fence command ran against its working host.

**Cause.** The kernel reports an exit after it has freed the memory. That took longer than the 100 ms that a host has to act.

**Fix.** The host no longer waits for the report: see [presence.md](../presence.md). Having the host acknowledge the kill, and the others
wait for it, was the first idea. It would have spared the host but left the reclaim late.

**Test.** `test_direct_large_crash_fences_host`. It used to give the host 100 ms on the real clock. Now it asks that the lock is granted
before the exit is reported.

**Cost.** None. A host whose peers cannot run for 100 ms is still fenced.

`Direct.RevokingFromTheSameHostEndsTheProcessFirst` asked that the victim be a zombie once it is revoked, which is the wait that this fix removes. It failed under the address sanitizer, whose processes take long to free. It now asks that the
victim be exiting by then, and that it end by `SIGKILL`. No tester has judged that change.
