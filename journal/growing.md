# Growing a domain

## The problem

A column that had filled could only be truncated. Its extent is cached by every handle in every peer, and is read with no lock. A row's
place is its position modulo the ring, so a larger ring moves every row.

## Where the room comes from

These were weighed on paper, and the last was built.

| Option | Why not |
|---|---|
| A chain of extents | No copy, but every scan, erasure and restore would need the chain, and plain bytes a second mapping |
| Only lengthening in place | Domains are packed side by side, so there is seldom room. It is kept as the quick case |
| **Copying to a new extent** | Chosen. Afterwards nothing shows that the domain ever grew |

The copy holds the catalogue's lock, so no reservation has to outlive a crash. The price is that creations wait. A copy ahead of the lock, as a backup
makes, would shorten the pause; a column that is full takes no appends anyway.

| Wrapped and full column | Shim | `direct` | Loopback, `--memory` |
|---|---|---|---|
| 1 MiB | 4.2 ms | 1.6 ms | 12.5 ms |
| 256 MiB | 0.88 s | 0.41 s | 1.4 s |

These are single runs from Python, in /dev/shm on a 32-core VM with a load of about 40.

## Telling the other owners

A grant must not cost another read, and the record has no bit left. The dirty notice would not do: the next owner may clear it, and a third would then write to the old extent.
But a handle already asks the catalogue when it has missed 2,048 epochs, in case the stamp has come full circle. So the grower first changes the stamp, and whoever
releases that puts it back and skips 4,096 epochs in the same write.

## The commit

An extent is two words, which can tear. Keeping two extents in every entry would have changed creation, migration and restore. Instead the new pair is staged
in the state line's spare words, under the name's own checksum, and one flag says which pair counts.

## Gaps

A restore's gap was a whole number of laps, which a larger ring breaks. Storing the old capacity beside the gap fails at the second round of restoring and growing. Gaps are
now multiples of the capacity doubled up to 2^37 lines, so such a ring can still double.
