# Format 4

Every change of a stored format in this round goes into one version, which may change until the round ends. Formats 1 to 3 must open in it whole, with their tokens and positions, and no row may be copied.

## The migration

No address moves. The steps are a table in `src/migrate/steps.cpp`, so a later change adds one line and one function. `Migration.*` then kills, powers off and pauses a migrator before every access of that step, on regions that the three released programs wrote.

| Decision | Why | The other way |
|---|---|---|
| The label rises with the header | A released program then refuses the file by name before it maps it | The header alone would let an old restore stamp the file before it found that it cannot read it |
| A server refuses every restore by an older program | It needs no look at the header, which deleted a callback that ran through six files | Format 3 refused only once the region had been migrated. But the server has raised the label by then anyway |
| A header that is leaving a version names format 4 | A migrator of format 3 would otherwise finish the work, and let its peers in | Headers that earlier migrators left half way are still taken up |
| CMake's package accepts any 0.x that is no newer | The manual told users to ask for 0.1, which "same minor version" would have broken | |
| The last step writes missing deeds and the file's floors | Format 3's restores rely on both, and only its own formats and restores wrote them | A restore that migrates skips it, since stripe 0 may not be the other stripes' |

The test of a stalled migrator found one mistake at once. Such a migrator can wake to a finished region, and then asked for the header that leaves version 4. Before, it had written "leaving 2" and been fenced.

**A region that an unreleased commit wrote is not migrated again.** While the format is open, a new step does not run on a region that already says 4.

## The writers' lock

**The problem.** A user who could only read a file could hold off a restore, a forced format and an upgrade with one `lockf`. No lock on the region's own file can help: a reader can feign any shared one, and deny any exclusive one.
[An earlier attempt](bugs/read-lock-blocks-restore.md) lost a row.

| Option | Outcome |
|---|---|
| A lock on a file that only writers can open | Built. It had been rejected because two names of a region give two such files. So the region records which one is in use |
| Peers take exclusive locks on bytes of their own, which nobody can feign | A reader who comes first denies them. The flag that a peer would then set outlives its kill |
| A robust futex in the file, which the kernel clears at an exit in any container | It needs a thread for each open file. The kernel clears it when that thread dies, and the others may still be storing |
| A word that names the holder's process | Kept for formats and servers, of which there is one at a time. It cannot tell that a process of another container has gone |

The record is one word, and every writer changes it by a compare-and-swap before its first write. That lets a writer who is alone record a new lock, after a rename, without holding anything: the first idea was to take the file's lock exclusively for that, but a pause there would have stopped every join.
The lock is taken at the first write and not at the open, so a file that is refused stays as it was. The main job pays one load of a flag in each check of access.

An upgrade needs no lock against old peers, since the migration refuses live ones and fences the rest. So the exclusive lock went. Two things follow. Until the migration has ended, the writers' lock proves nothing, and a word says so.
And an old program that only reads is no longer seen, as it never was through a server. **A later step that changes what such a reader reads must make its checksums fail.**

Two wrong guesses: the words first lay in the label's page, which the mapping makes unreadable to stay sparse under `mlockall`. And a revoker that outlived its region made the lock's file again in a folder that was being deleted.

What remains is listed in [the page on the fabric](../docs/fabric.md#locks-that-readers-take). Each is a refusal, and none a loss. A restore beside a reader takes 2 s longer, since it first waits for whoever is only passing.

## `check` and a join

`check` now calls the function that a join calls. [The bug's page](bugs/check-passes-refused-file.md) has the rest. One run flipped every bit of the first page, and of each distinct line of the control plane that is in use, on both back ends, with and without a peer's visit. In none did `check` pass a file that a join then refused.
The suite keeps every bit of the label and the stamp, and every third of those lines.

## Verdicts

**The problem.** A token whose rows have been dropped is settled by looking for its verdict, and "no" was concluded from finding none. Garbage passed a seal's check once in 4,096 times. Two flipped bits hid an intent that had no seal. And zeros over a slot and its ruling looked like a seat that had never served.

| Option | Outcome |
|---|---|
| A third word for each verdict | It moves every mailbox, and old tokens point into them |
| Any intent without its seal is "unknown" | Every holder that dies between the two would spoil that sender's answers until the slot is used again |
| Search for intents a few bits away | It is what format 3 did for one bit. Garbage is any number of bits away |
| The token names the holder | A token has no bit left |
| **The second word names the parcel by itself, under a check of its own, and is first written with the intent, as a pledge** | Built. It gives up its copy of the position. Garbage passes once in about 2^25 times |
| **A closed mailbox's opening differs from one that was never used** | Built. The sender's own words then say which holders must have a ruling |

By count, a holder now computes three hashes for each parcel where it did four, and makes the same accesses. Over a network it sends 8 more bytes for each parcel. This was not timed.

A first version gave the pledge the seal's form. It passed the offers' tests and 600 runs of the search, and was still wrong: a holder may die with the pledge written and the intent not, which then looked like a damaged intent. So a plain crash could have given "unknown".
The pledge now has 24 bits of the intent that it replaces, which leaves it 24 for its check and 15 for the name.

One rare case still costs a definite answer, once the rows have been dropped and the sender has ended. A slot whose second word is of format 3, and is not its first word's seal, does not show whose it is until it is used again.
Format 3's words are read as they lie. Converting them was dropped, since a damaged intent would have lost the seal that names it.

That left two holes, in mailboxes that format 3 closed and in regions that both back ends have used. [They are closed now](bugs/zeros-over-verdict-and-ruling.md).

## Room for what is to come

This was written before any of it was built, and [the offices went elsewhere](office-space.md). The needs are those of the designs' reviews, and the room was counted in the code.

| Need | What it stores | Where there is room | Migration |
|---|---|---|---|
| The office | An ordinary lock for each shard, with a count of deaths as its cargo | No domain's lines are spare, and every seat number is used. Lock lines can lie anywhere, so put them in the stripe's reserved space, and name that in a catalogue line of each stripe | Write the lock's lines |
| Delegation | "Owned by the office", and the count of deaths | The record is full, but its request has 46 bits, of which no call need use the top 2^32 values | None. No seat has come near them |
| The office's journal, seals, verdicts, farewells and lend requests | 16 bytes for each column of a pass, and a few lines for each sender | The space for offers, which has up to 128 KiB for each pair of seats where a shard needs that for each seat. A small region has none, and must go on without | Old tokens read every holder's slots, the rulings, the sender's openings and the log in each seat's ring to itself. Keep those, and take the other rings |
| Stewards' tokens | A shard, a parcel and a sender | A token is full. An offer's name is always odd, so an even one that is not 0 can mark a new kind | None |
| Fenced rows, a life on each stripe | The reach (12) and a bit in each slot; each seat's kin | The slot's 16 free bits. Each later stripe has the unused room of stripe 0's seats | Write the later stripes' seats |
| Shared holds | A bit in the record, and three in the slot | The top bit of the record's request. **With the reach and the fenced bit, these use all 16 of the slot's bits.** Delegation's values then lie below 2^45 | None while they are 0 |
| Quick repairs | For each seat, a flag line and a map of its domains | Reserved space. A blank or damaged word counts as all ones | None |
| Sources | An opening and an offset in a frame; a checkpoint for each column | A frame's header is full, but no frame is both offered and a list of promises, so that pair of bits can mark a longer header. At least 4,096 checkpoints need an extent of their own, whose page could lie in words 4 and 5 of the entry's first line | None. Old readers must fail on such a frame |
| Retention | Bytes and seconds for each column, times of commit, and held snapshots | The same extent. Word 0 of that line must stay for format 1's migration | Old rows have no time, so count them from the upgrade |
| Spare seats and stripes | Two counts, and addresses | The header is full and the label too. Use the catalogue's free lines. Older regions keep their shape | None |
| Five mirrors | Their number | The label's `mirrored` byte, in which 1 means three | None |

The catalogue's lines 1 to 30 and 37 to 63 are free on every stripe, though format 1 kept its log in the low ones, so they cannot be taken for zeros. Line 36 has the clock's floor, and words 1 to 7 of a seat's claim line have its job.
