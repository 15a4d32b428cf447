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
- **Formatting stamps last.** A label that reached the disk as unfinished would let a later format replace a used table.
- **Lives are skipped as well as epochs.** The revocations may be older than the seats' and slots' pages.
- **The catalogue is checked** before the file is accepted, since a change to it spans several pages.

`restore PATH` used to start a server on the file, after which it could never be opened by path again. A file that was
never served is now restored in place, by the same code that rewrites a served one.

## Not tested

No machine was restarted. The tests change the stored boot id, and put back chosen and random sets of old pages.
