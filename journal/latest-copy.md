# Which copy is the latest

Five things used to answer a part of that question: the boot stamp, a mark of visits, a lone server's mark of its last entry, the restores' notes,
and mirrors' reports. Each took "I cannot tell" for "it is the latest". A mark counted only if it was there, readable and of the same pool id;
mirrors had none; and all of it lay on the disk that it was meant to watch. Twelve bugs came of that. Mended one at a time they pull apart: to refuse a mark of
another pool catches [a file that was set aside](bugs/set-aside-file-lowers-epochs.md), and refuses every restored backup, which has a new id.

## The rule

It is at the top of `src/fabric/file/latest.hpp`. A file has a rank, (restore number, count). Marks remember the highest rank that has been used under
the file's name, whatever its pool. The file is the latest if no mark outranks it and the mark that it says it has is there.

| Question | Tried or weighed | Chosen |
|---|---|---|
| What a server counts | Its last index, as before. A mirror's can fall, when a leader overwrites its log | The number of its log's next block, which only grows and needed no new field |
| How "old" is remembered | A count one ahead, which [the file caught up with](bugs/restart-forgets-old-disk.md). A flag, which needs a rule for clearing it | The highest count. Only a new restore number outranks it, and a restore takes one |
| When a missing mark is a fault | Whenever the file has been used. That refuses a renamed file, and one that a container mounts by itself, both of which worked | The file records *where* it made its mark: a hash of its own identity, its folder's and its name. Missing there is a fault. Elsewhere it starts a new one. Files of format 2 have recorded nothing, which is all the migration they need |
| The second mark's name | The path. Three mirrors with one home over NFS and the same path would accuse each other. The path and the folder's identity: machines that are cloned from one image share that too. The file's identity alone: a trial restore of a btrfs snapshot would outrank the original | The path, and the hash above |
| Whether the second mark may vouch for a missing first | It is one user's, so it may be far behind | It only accuses. So it can be missing, damaged or unwritable with no effect on ordinary work |
| Clearing second marks away | When the path is gone. A disk that is not mounted looks the same, and that is when the mark is needed | When the file and its first mark are gone, and the nearest folder is still on the device that they were on |
| The step of a new restore number | One second, so that mirrors could count eras by it. A few quick restores then run ahead of the clock, and outrank a backup that is restored in another folder a moment later | The date, and at least 1 ms above every mark of that name |

The clock decides nothing about safety. If it is behind, a copy that was restored elsewhere is refused, and a restore in place goes above the marks. If it is ahead,
a copy can get a high number with low epochs, so the mark also has the highest floor that its place has had, and a newer file with no higher floor is refused.

## Numbers and ids for every file

A tester of the upgrade found seven more ways back for an old file. Each got round the rule by lacking something that it compares.

**A number.** Files of format 2 all have 0, and a moved file has its source's. My first fix gave each a fresh one once it had passed. That was one rule for all, and within minutes a tester
[had lost rows with it](bugs/looked-at-old-copy-outranks-live-file.md): a number outranks every other file, and only a restore raises the epochs to match. So nobody gets one for nothing. A server keeps its count in the path's mark,
and where two pools both have 0, a mark of format 3 decides.

**A table's id.** A server now reads it from the region's header at each start, a blank mirror has it from the others, and a migration stamps it before it joins. A mark for "any table" was weighed for files with no id. It refuses an unrelated older folder, which is ordinary work.

The price is that a server's file from before an upgrade is now known for an older copy wherever the state folder remembers its path. Tests that unpacked one file at one path again and again had to take a new folder each time.

## Copies that have parted

A count orders two states of one history. An old copy that was served elsewhere had its count raised by mere heartbeats, and then [passed for the live file](bugs/inspected-old-copy-outcounts-live-file.md).
A mark now names the *stint* of the last write, and the file must have had that stint up to that count.

| Where a stint's name comes from | Outcome |
|---|---|
| The term's name, which clients already check | Not built. Only applied entries are in the lineage, so a mirror's mark would have to follow the state machine, and a start would have to apply before it could judge |
| A new name only where the file's place changes, so that the list stays short | Not built. A block-level snapshot that is served elsewhere has the same place |
| A random name at each start of a server, in its ledger | Kept. The ledger has room for 200. A mark from before all of those is believed to be an ancestor's, since another user's state folder may be that far behind |
| By path, the identity of the file that was joined | Kept for the first and second marks. A copy needs a restore there, so one name does |
| The same in the path's mark | Not built. A template that nobody has joined may be copied to one path again and again, and has a new name from the middle of its first join |

Format 2's restores took no number, so the path's mark could not tell a restored copy from its original. The upgrade now stamps the catalogue's floors as a restore would, and a file with no number and a lower floor is refused.

The path's marks were cleared away with the others, though a folder that is away is just what they are for. They now have a folder of their own, which nothing reads through or clears. A table that was only ever
formatted and opened by path has none, since no earlier file can have its id. Each mirror's number has its own: three containers with one host name, one path and one state folder had accused each other at every start.

## Counting each write

By path the count rose twice a second, and [a copy made in between](bugs/recent-copy-repeats-epochs.md) passed. A shorter period only shrinks that. The marks are now mapped, and each write
that lands is counted in the file and then in each mark, in one of 63 lines by seat. Three things needed care:

- The peers of a replaced file count on in the mark for up to 250 ms, and would make the new file look old. Each count has a tag of its file, and only like tags are compared.
- A peer that writes to a copy which was put under it brings the copy's count back up to the mark's. So it reads the mark's first, and condemns the file if its own is not above.
- The second mark was at first never mapped, since a fault on a full or hung home disk would kill or stall a peer. That left half a second in which a snapshot, or a disk that dropped out, went unnoticed if the peers then died.
  A `pwrite` for each write would put the file system's lock and journal into every commit. So it is mapped where a page that has its block needs no other: on ext4, XFS and tmpfs. A region in `/dev/shm` has no disk to lose, and must not wait for one, so
  its peers write the second mark only as they join and close. The mapping then did [stall and kill peers](bugs/frozen-state-disk-revokes-peers.md), and the writes are now counted in a twin in `/dev/shm`.

## Cost

From Python, in `/dev/shm`, the best of 60 rounds, twice, on a machine with a load of 37 to 60:

| An append, in µs | Before | After |
|---|---|---|
| Shim, `free` profile | 1.90, 1.92 | 2.06, 2.10 |
| `direct`, in a file | 3.69, 3.91 | 3.82, 4.00 |
| A lone server with `--memory`, loopback | 59.8, 58.0 | 59.6, 60.3 |

Opening a table took 4 to 8 ms either way, which is the noise. A mirror now writes two marks at each flush, unsynced. The first client's write after a server starts waits for one more sync.
A user who cannot write the first mark is refused, and so is a file whose mark was deleted in place.

## What cannot be fixed

Take a run A that stops cleanly in state S, where S is everything that the next start can read: the file, its marks, the state folder, the other mirrors, and the memory of every client that will connect.
Take a run B that passes through S, goes on to confirm a write, and is then put back to S. The next start reads the same in both. It must serve after A, or no restart would work. So it serves after B, without the write.
Only a witness that did not go back can tell, and no rule can make one exist. A clock is none: A may have been stopped for as long as B ran.

What lay short of that, and was not noticed until [Witnesses of a disk](witnesses.md) took most of it up:

- No state folder, or one on the region's disk, or a snapshot that another user is the first to open. Each is the case above with fewer witnesses.
- By path, the second mark has visits and not writes. If its twin in memory is gone, as with a container, a snapshot or a disk that drops out hides the writes since the last visit: at most a second's.
- By path, a disk that drops out in the middle of a write-back, after the last peer was killed, on a file system whose [mounting](closing.md) cannot be told.
- A copy that has parted from a server's file, and been started 200 times since.
- An older copy that is written over a file, which is then renamed without its mark.
