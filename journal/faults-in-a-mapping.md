# A mapped file that is full or cut short

We used to hold that a library should not take SIGBUS from its program, and asked for each page with a call that can fail. Five bugs showed that this is not enough.
A page can go between the question and the touch: a hole is punched, the file is cut, or btrfs writes the page back and wants new room for the next store. And
on a full tmpfs the question itself failed for reads, which need no room at all.

## Reading

A read that cannot have its page asks `SEEK_DATA`. If the page is a hole, it reads from a page of zeros instead, which was true at that moment. Otherwise it tries again, and
in the end fails: a page that the disk cannot read must not pass for zeros. `pread` would need no such question, but does not promise to copy a word in one piece.

Each read runs under a `sigsetjmp`, and a fault in it jumps out to the same path. On `direct` so do flushes and invalidations, which fault like loads.

## Any other touch

Stores fault in a dozen places: a restartable sequence, the counts, the revocation words, the latch, the marks.

| Option | Outcome |
|---|---|
| Jump out of each | Not built. Each is a step of a protocol that allows for a crash after it, and not for an exception |
| Wait in the handler until there is room | Not built. It is safe, being a pause, but no deadline would hold, and a file that was cut never comes back |
| A private page in place of the one that faulted | Not built. Later stores to other pages would land without the earlier ones, which no crash can do |
| Private zeros in place of the whole mapping | Kept. One `mremap` ends every thread's stores at the same moment, so the others see a crash |

The flag that says so is set before the zeros arrive, and is read after each load, each reading of a revocation and each write's count. Three places would otherwise have
acted on the zeros outside the mapping. A count that had gone back would have condemned a sound file through its marks. A visit would have lowered the mark. And on `direct` a pool's id
of zero reads as "formatted anew", which counts as every revocation being complete.

A mark's page is watched too. Losing it ends the table, since later writes would have no witness.

## The handler

It is installed with the first mapping of a file, and removed if the library is unloaded. Other faults, and signals that were sent, go to whatever was there before. The keeper of
`fablock run` blocked every signal, which makes a fault fatal, and now leaves this one open. DAX devices are not watched.

## What remains

- A mapping is lost for good. Putting the file back in its place is not safe while any thread may still act on what it saw in the zeros,
  such as a latch that it believes it has won. So a table [maps it elsewhere](bugs/full-btrfs-ends-table.md).
- A handler that the program installs later comes first. Python's `faulthandler` then reports the fault and ends the process, as before.
- No speed was measured. A read costs a `sigsetjmp` more, and the shim now looks up a page's memo for each line.
