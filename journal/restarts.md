# A file after its machine restarts

## The problem

A region opened by path is never synced. After a power loss the file can be older than what peers saw, and it then
granted used epochs again, as clean. Only the documentation said so. Putting a file's earlier pages back shows it.

## The choice

Syncing each grant would put a disk write in a lock that takes microseconds, and the word server already offers that.
So the loss is detected: the file holds its own identity and the boot id, synced once, and any other boot refuses it
until a restore. A clean shutdown is refused too. No peer knows that it is the last, and a killed one could not sync.

- **The identity** is there so that copies still open. Stripes are set up by copying a formatted file. A backup of a used
  file then granted epochs again, as clean, so the first joiner leaves a mark and a copy with that mark is refused.
- **A third word** says that the sync finished. Otherwise a second opener could trust a stamp that was only in memory.
- **Formatting does not stamp.** It syncs the whole file, so one that nobody has joined survives a power cut.
- **The volume** is stamped too, since a btrfs snapshot keeps the inode number and the birth time.
- **Lives are skipped as well as epochs.** The revocations may be older than the seats' and slots' pages.
- **The catalogue is checked** before the file is accepted, since a change to it spans several pages.

`restore PATH` used to start a server on the file, after which it could never be opened by path again. A file that was
never served is now restored in place, by the same code that rewrites a served one.

## A copy in the original's place

A copy written over the original keeps its inode, and carries a stamp that was once right. Only something outside the
file can tell, so a mark beside it follows a count of joins and closes. An extended attribute would need no second file,
but `cp -a` and `rsync -X` put it back with the data. The mark takes no lock, since a stopped joiner must hold up nobody:
the count is raised first and read last.

Deletion is noticed by the accesses themselves, which read the coarse clock and look at the path four times a second.
A watching thread would let a paused process acknowledge rows between its waking and the thread's.

## Not tested

No machine was restarted. The tests change the stored boot id, and put back chosen and random sets of old pages.
