# direct-container-killed-joining-loses-seat

State: fixed.

Found by a model that tried to break the fixes. The latch is new. The release locked out every restarted container.

**How it showed.** A container was killed while it held a seat's latch: about one blind kill in 40, of a program that only opens and closes tables. That seat was lost until a restore.

**Cause.** `SeatLatch::free_if_abandoned` cannot see into another PID namespace, and [presence](../presence.md) is taken only after the latch.

**Fix.** A joiner shows a presence on a second byte before it takes the latch, and the word's top bit says that it has. That bit came from the boot's 21. The word has no room for the node, so another word of the line has a hash of the holder, the node and the
boot. A rival can overwrite that, which loses the proof and cannot fake it.

Seeing the presence gone and then clearing the word is not safe: a holder that had only let go could take the latch again, with the same word, in between. So whoever frees it holds that byte's lock for writing meanwhile. A joiner that comes just then
shows no presence, and so has another word.

**Test.** `Suspects.DirectContainerKilledJoiningLosesSeat`, which also asks that a paused holder keeps the latch. It used to flip a bit of a dead holder's word, which no real holder does. Now the holder itself goes by another namespace's name.

**Cost.** One more `open`, lock and `mmap` for each join. Where there is no presence the seat is still lost: see [direct-container-restart-locked-out](direct-container-restart-locked-out.md).
