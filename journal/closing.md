# Closing a file

A file that is opened by path lives in the kernel's cache. Two bugs came of not knowing whether the disk had all of it. A [clean restart](bugs/clean-restart-refuses-region.md) was refused though it had, and
[a disk that dropped out](bugs/half-written-back-disk-repeats-epochs.md) was accepted though it had not. So a file now says whether it is closed, and its stamp says which cache it was written through.

## Who may say "closed"

| Option | Verdict |
|---|---|
| The closer holds a lock that joiners wait for | A paused closer stops every joiner, and a reader can deny the lock |
| The closer stamps the count of visits that it has synced, and each joiner syncs its own count | Safe with no lock, but every join would wait for the disk, also among a thousand running peers |
| One shared word, with compare-and-swap | Chosen. `src/fabric/file/closing.hpp` has the rules |

The word is open, closed, or a random value of whoever is between the two. A joiner that finds it open does nothing. Otherwise it puts its own value there, which ends any closer's attempt, and syncs that page.
It is this machine's bookkeeping, like the counts beside it, and no lock's owner rests on it.

"Closed" is made from the stamped boot id. So a restore's first step, which stamps no boot, ends it in the same write. It is never said on a network's file system, where another machine could read it from its cache while this one writes.

## Which cache

The boot id tells of a restart. For a disk that is mounted again, the mount's id is no use: every container has another for the same cache. ext4 and XFS make a folder in `/sys/fs` as they open a disk, and sysfs numbers
its folders in turn, so that number is the cache's. A peer that cannot see it stamps 0, which accuses nobody.

## What it gives up

A snapshot of a closed file is closed. Under another boot its volume is compared, so a snapshot on another device is refused, and so is a sound disk whose device number has changed. One that takes the original's very place
is told only by the marks in the state folder. Those are not synced, so they miss the half minute before a power loss. Before, any boot was enough to refuse it. That cannot be kept: the two look the same, as
[Which copy is the latest](latest-copy.md#what-cannot-be-fixed) shows.

No machine was restarted. The tests shut ext4 down without its log, mount it again, and bind another boot id.
