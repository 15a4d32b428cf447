# The direct back end

There was no fabric memory to measure on, so these choices rest on argument and on tests over a file.

## A control plane with no atomics between hosts

The mapped back end keeps one word a seat and raises it with compare-and-swap. Hosts cannot share such a word, nor
even its line. Each host therefore has its own row of requested and completed revocations, and a seat's state is
the greatest in any row. Reading costs a line for each host, in one batch. A peer's own check before each store
reads only its host's row, which is coherent, so it costs no trip.

## Who holds a seat

We first meant to hold a kernel lock for the whole life, and to take a free lock as proof of exit. But a guard keeps
a revoked life's fabric, and so its lock, and a forked child keeps the lock after its parent's death. A lock for
each life cures both, and lets a stalled joiner of an old life overwrite the new life's name, after which a revoker
would find nobody to fence. POSIX locks name their holder, but are dropped when any table in the process closes.

So the lock is held only while joining. It makes the joiner the one writer of a line that names its process: boot,
PID namespace, number and start time. The revoker opens a pidfd before it compares the start time, so it cannot
kill a later process with that number. The joiner writes its name and then reads the requests; the revoker does the
reverse.

## Why not fence a host at once

One paused process would then cost a whole machine. A peer on the victim's host gets 100 ms to end it first. Time
decides only when the command starts, never whether a revocation is complete.

## Stores

An exit does not flush a cache, so an ordinary store by a killed process could land after its domain had moved on.
At first we relied on non-temporal stores. But on an AMD EPYC, one to a line that is already cached stays in the cache,
and Arm has none. Flushing right after the store only narrows the gap. Having the revoker flush all that the victim held
would take seconds for a large domain, and the fabric knows nothing of domains. So each store is noted in a line of the
seat's, and the revoker flushes what is noted.

Each is also fenced before the process counts it as finished, which is what lets a
peer leave without being killed. That gives up overlapping the writes of a batch. Whether it matters is the first
thing to measure on real memory.

## Start times and boots

A start time in `/proc` is shifted by the reader's time namespace, so a reader in another one took a stopped holder for a
later process, and completed its revocation. The name now includes that namespace. "Another boot of the same machine"
had the same flaw, for a container with a made-up boot id and for a cloned machine. It now counts as an exit only on a
device, and a joiner that relies on it first listens for the host's pulse.

## Can the self-test fail?

On one machine it cannot, so it reports when the two sides are coherent. The suite also runs it over the shim,
where it passes, and over four wrappers that each break one assumption, where just that check fails.

## A bug that the fuzzer found

The opener's fuzzer reformats one file again and again. Run for 20,000 seeds instead of its usual 400, it damaged a
seat's line so that it named a process on no machine. That life could never be fenced, so the file could never be
overwritten. But a file is replaced and not reused, so its old peers cannot reach the new one. Now only a device
insists on the fence.
