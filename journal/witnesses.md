# Witnesses of a disk

Seven rollbacks passed although something on the machine, or a client, remembered more. Each time the evidence was filed under something that had changed: a name, a user, an address, or being a server.
The first idea was to file all of it under the table's id. That fails, because a trial restore, a drill on a snapshot and the three mirrors all have the original's id, and each would accuse it.
So each witness is filed under the widest thing that no harmless copy shares, and the id is used only where a wrong accusation costs an option and not an outage.

| Witness | Filed under | What an accusation does |
|---|---|---|
| The marks of a place, as before | The path, the folder and the file | The file needs a restore |
| The marks of a file | Its inode and birth time, its volume, its pool and its stripe | The same |
| All marks of a pool | The pool's id | The restore of a copy needs `--accept-loss` |
| A client's record of an address, as before | The URL | The stripe stops |
| A client's record of a file | The pool, the restore number, the served file and the stripe | That client is refused |

## Marks of a file

Only the last option was built.

| Option | Verdict |
|---|---|
| Replace the marks of a place | A snapshot that is mounted in the original's place has another volume, and a server would pass it |
| Leave the volume out | A drill on a btrfs or LVM snapshot would stop the original |
| A link from the file's key to the latest mark of a place | It saves two writes for each flush. But a stranger's link could lead to any genuine mark, such as another stripe's |
| One twin for all users | Whoever makes the name first owns it, and a reader could take it to switch the witness off |
| A twin in each user's folder, which the others read | Kept. Each user clears away their own, and a twin counts only if its owner may write the region |

Without a birth time a new file may get a deleted one's inode, and copies of one unused template would accuse each other. There the key falls back to the place.

## A copy that is restored aside

The first use in the original's place could have objected instead of the restore. By then `mv` has destroyed the better file, so the restore must be the one to speak. Keeping the rank in the restores' note would
make every visit replace a synced file. So the restore searches for marks. It does so only for a copy, and so no drill can accuse the original.

## Clients

A machine that is rebuilt from a snapshot at a new address, and a clone that runs beside its original, give a client the same answers. So a record from another address must not stop a stripe.
The client shows it with the flag of a user who may only read, which every released server already refuses without believing. If the record of the address is behind the other, it is shown too, on a link that no call waits for.

The copy of a lone server's file is told by its inode, so a drill with `--moved` still causes no refusal. Mirrors replace their files all the time, and have no name for their group. The time of their first start was weighed, but each
mirror may be founded from a copy of its own. So all groups of one region and restore number count as one.

## Cost, and what went wrong

On a busy machine, 40 restores of a small file took 2.0 and 2.1 s before, and 2.3 s twice afterwards. Forty runs of `fablock append` took 1.1 to 1.3 s either way. A server writes six marks at each flush instead of three, which was not timed.

The search for a copy's original at first read the twins in memory too. That found nothing which a restore without `--above` needs, and was taken out. And once marks followed a file, the mark that a copy's own restore had left
made that copy look used, so a later restore named a loss that was none. Two existing tests caught that.

## What still leaves no witness

- The machine restarts, and the state folder went back too, is missing, or is another user's and [no lasting twin](bugs/disk-snapshot-passes-for-another-user.md) speaks for it.
- [A killed container's writes while its state folder stalls](bugs/restarted-container-misses-disks-rollback.md), if its `/dev/shm` goes with it.
- [A whole machine](bugs/machine-snapshot-loses-rows-silently.md), until a client that saw more returns.
