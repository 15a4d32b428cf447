# A restore asks before it loses anything

## The problem

A restore made the best of whatever it found, printed its losses, and exited with 0. Three known issues about old formats were the same fault: evidence was missing, the restore guessed, and it then rewrote the lines that a better copy could have been matched with.
Two of them could lose data with no notice at all. So did a server's damaged page, which only that server's output named.

The rule is now that missing evidence stops a restore. It changes nothing until it is given `--accept-loss`, and one that loses nothing never asks. The second half matters as much: an operator who must give the option after every restart will put it in a script.

## How the losses are known beforehand

| Option | Verdict |
|---|---|
| Stop at the first loss, before the write that would hide it | Losses are found in three passes, the last after the tails have jumped. The region would be left half restored, and the list incomplete. Not built |
| A separate check that only reads | Every rule about a loss would be written twice, and the later passes read what the earlier ones wrote. Not built |
| Restore a copy of the file | It needs the disk space, and does not work through a URL. Not built |
| Run the real restore on an overlay in memory | Chosen. No rule knows of it, and every test that restores through `Rig` now checks that the rehearsal names exactly the losses of the restore |

It reads the region twice. These are three runs each in `/dev/shm`, on a crowded 32-core VM:

| Region | With `--accept-loss`, which rehearses nothing | Without |
|---|---|---|
| One column of 400 MB | 0.47 to 0.49 s | 0.75 to 1.20 s |
| 4,096 columns, 64 seats | 0.19 to 0.27 s, 52 to 68 MB | 0.31 to 0.46 s, 54 to 71 MB |

The first overlay also kept every lock's slots. That took 94 to 112 MB for the second region, and would take about 10 GB for 200,000 domains and 256 seats. A rehearsal now leaves them out.

## Servers

A restore through a URL begins by ending every life, so a rehearsal after that would leave a working region shut. It is therefore rehearsed twice: while the peers work, and again once they are shut out.
Work in progress can look like a loss, but a real loss stays as it is, so the first counts only what five rehearsals agree on. A sentence that a writer can cause has a position or an address, which moves with that writer.
At first there were three, and a dataset's sentence had no position. A busy dataset's packing overtook all three in 1 of about 90 restores, which was refused for nothing.
The restore's code had also assumed that a frame which it reads twice is the same. Beside truncations it was not, and 14 of 560 commands crashed in a rehearsal, until that read checked the header again.

Putting the servers back into service after a late refusal was rejected. The beginning of a restore may have salvaged a store, and its clients must not return before the epochs are raised.

A server that has refused its disk answers no read until it is salvaged, and the salvage destroys its evidence. So two things are asked first:

- *Find damage*, a new request, has the server read its file and name each damaged page, a gap in its log, and a stripe that was never served from a file that had writes. The last is the stand-in for a lost disk.
- Revocations reach every stripe, and stripe 0 last. A stripe that lacks one which another has is an older file. That catches an unused copy and most snapshots of one stripe, but not one that missed no peer's end.

What is left: if such a server's only loss is in the table, the refusal comes after the restore has begun. The data is unchanged, but the stripes stay shut. To avoid that, a refused store would have to replay its log without taking it up.

## What is a loss

Everything that a restore named before, and data in pages that no domain has. Deletions and growths erase what they leave, so such pages are the one trace of a creation that was lost, of a sound stripe under a stand-in stripe 0, and of the old extent in a snapshot from format 2.
An accepted restore erases them, or every later one would ask again. The two extents of a growth that was cut short are no loss. The first version did not look for those past a flipped bit in the name, and an existing test caught that.

A row past the tail used to be named always. A killed writer or an abandoned draft leaves one, so that would have asked for the option in healthy regions. It is now no loss if the record is known to be newer than the row:

- the record has a later epoch, or is a clean release of the same one;
- on a sound server, whose stripe is always of one moment, the record has the same epoch, or a slot shows that the next was being held.

A wrong guess was to allow the epoch after a free record on a server, since a peer may hold that by its slot alone. A test that put an old table under a server then lost a confirmed row with status 0.
Without that epoch, 3 of 60 restores after writers were killed asked for nothing, and 2 of 60 under load did so after they had shut the servers. Reading the slots tells the two apart. Such rows are still saved, so a mistake in these rules loses nothing for good.

By path the same holds for the original file on the same boot, or a closed one, if no mark accuses it. Before that was used, 14 of 429 restores after a killed writer asked for nothing.

An older copy of a whole region was at first no loss, since nothing in it shows what it lacks. That was wrong wherever something outside it does: a server said that it had an old disk, and the restore dropped 5 of 6 confirmed rows with status 0.
Comparing the stripes' revocations had caught only one of four such cases. Now whatever knows is asked: a lone server for its fault, a mirror for the loss of two, and by path the marks. The operator then chooses between this copy and a better one.

- A file that is only a copy, or has lost its mark, is not known to lack anything, and asks nothing.
- A file that `fablock backup` made asks nothing. It has no rank, so every mark outranks it whether or not anything was written since, and it exists only for going back.
- A file that was open by path at a restart asks only if a mark is ahead of it, or the table shows a loss. Otherwise the option would end up in boot scripts.
- Mirrors that a client has shown to be old shut themselves with the command that begins a restore. A new command would have broken an upgrade of one mirror at a time, and a flag in the leader would not outlast an election. So their restore number is odd, and an operator's is even.

Four cases ask although nothing was lost, because they look like a loss: a row or a block that a killed writer left in a file that was then copied or met a restart, pages that format 1 left when it deleted a domain, a deletion whose erasure a power loss undid, and the second run of a killed restore that had found a growth cut short.
