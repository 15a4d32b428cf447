# The catalogue

## The problem

Creating a domain changes a hash table, a list of free indices and the free space. A crash may tear any of them,
look-ups take no lock, and nothing may cost more with 65,536 domains than with 64.

## The first design

- **Rebuild from the entries after a crash.** Simple, but it reads 65,536 lines, about 40 ms, under the lock.
- **Order the writes so that every prefix is valid.** Merging free extents touches a dozen lines, and each order
  would need its own argument.
- **A redo log that is itself the commit.** This was the first plan, and it is wrong for deletion. If the deleter
  dies after the log and before the entry, others still find the domain and append acknowledged rows to it. The
  next creation then replays the log and deletes them.
- **A redo log with a pivot (built first).** The commit is the one word that readers and handles look at. The log is
  replayed only if that word landed. With it the structures can be ordinary linked lists.

Names are chained, because open addressing fills with tombstones after much deletion. A reader can follow a
deleted entry into another chain, so each bucket counts its changes and a miss is checked against the count.

In the simulator (`fablock-column-costs`) a creation takes 66 us with 64 domains and 67 us with 65,536. About half
is the first initialisation of the lock lines: in a freed place it takes 32 us.

## A bug that a test found

The check overlaid the last log on what it read, so that an unfinished change would not count as damage. A test
that damaged an entry's links got no complaint: the last creation had logged that line, and the old copy hid the
damage. A change now empties the log when it ends, for one more write.

## Why the log went

Three later needs pointed at the option that had been rejected. One flipped bit in a bucket or a state gave a second domain of the same
name, and nothing could mend it. The migration and a restore both had to build chains and free lists from the entries. And the log held 24 lines, so each
domain took a grant of its own: over a minute for 4,096 between machines.

Now the entries are the truth and all else is rebuilt, by one function, after a crash, damage, a migration or a restore. The price is a read of every entry after a crash
inside a change. An odd version in the root marks that, so a false dirty notice costs nothing.

| 4,096 domains, 4 ms round trips by a proxy on loopback, busy 32-core VM | Create | Delete |
|---|---|---|
| A name at a time (0.11 s each, multiplied out) | 440 s | 450 s |
| 256 threads that share grants; one stripe / four | 3.5 s / 3.9 s | 3.9 s / 5.1 s |
| One call; one stripe / four | 1.0 s / 1.0 s | 1.2 s / 1.3 s |

## A look-up that missed

The bucket's count of changes could land before the link that it spoke for. A reader then followed the old link into a reused entry, and took the miss for
good. Ordering the two writes would have fixed it, but a rebuilding could not know which counts to raise. So each link now names its bucket, and chains are sorted by
index: links may land in any order, and no chain can have a circle.
