# Clients remember

## The problem

Two rows of the known issues lost confirmed writes and repeated epochs: a lone server's machine goes back to a snapshot, and two mirrors go back together.
`test_machine_snapshot_repeats_epochs` and `Losses.TwoMachinesThatGoBackWithinOneStartLoseRows` showed them. A running client already caught both. Each attach
carries the highest position that the client has heard and the random name of that term, and a server whose past lacks the pair stops until a restore.
But a client forgot when it exited, and `fablock append` or a nightly `fablock run` exits at once. So the usual witness was gone just when it was needed.

## Why neither can be fixed without a witness

A server decides whether to serve from what it can read: its files, its marks, its memory, its clocks, and the messages that reach it. Call all of that, for all
servers together, the *view*. Suppose some rule over the view never loses a confirmed write, and also serves after an ordinary stop.

**A lone server.** In run A the machine stops in state S, stays off for a time T, and starts. In run B it passes through S, confirms a write W to a client that then goes
away for good, and after T in all is put back to S and started. A snapshot of the whole machine restores every bit that it holds, and the clocks read the same in both
runs. So the views are equal. The rule must serve in A. It therefore serves in B, where W is missing.

**Two mirrors.** In run A all three stop in state S and start after T. In run B the third stops in S. The other two go on and confirm W, which they must, since any one
mirror may die. Then both are put back to S, and all three start after T. Each mirror holds the same bits in both runs, so they send the same messages, and the views are
equal again. The rule must serve in A, and so serves in B without W. Having the two wait for the third before they confirm would close the gap, and end the promise that
any one may die. More mirrors only raise the number that must go back to a majority.

So something outside the view must differ between A and B: a party that heard of W, did not go back, and is heard again. The client that was told of W is the only one that
always exists. This also bounds the defence. It can act only once that client's user returns, and whoever comes earlier is served from the old state. A clock is no witness of
lost writes, since T is the same in both runs, though it can keep epochs from repeating.

## The design

A record is one line of 64 bytes: the region's id and restore number, the position, the term's name, three earlier restore numbers and a checksum. A file has 64 lines, and each
client writes one that it picks at random. A reader takes the highest position among the whole lines. So there is no lock for a paused client to hold, and damage can only make a client forget.

At an opening, the client compares the record with the server's welcome. If the term has the same name and has got as far, it is done, with no further message. Otherwise it
attaches once more, on a link of its own, with the recorded pair, and the server judges as it always has. That happens once for each machine after a restart or an election. The wire format is
unchanged. Nothing is recorded of a stripe until it has passed, so an old server cannot overwrite the evidence against it.

### Where to write

| Option | Verdict |
|---|---|
| `pwrite` at each reply | Not built. It is a system call on the main job's path, and a frozen disk stops the task that also carries heartbeats |
| A mapped page in the state folder | Not built. After each write-back the next store faults, and that fault sleeps on a frozen file system and raises SIGBUS on a full one |
| A thread that writes every second | Not enough alone: a kill loses the last second, and a rollback to just before it goes unnoticed |
| A mapped page in `/dev/shm`, and that thread for the state folder | Chosen. The first outlasts a kill, and the second a restart of the machine |

The mapped line costs two uncontended mutexes, a hash and eight stores for each reply that raises the position. In three runs each of `bench/word/count-instructions`:

| Instructions in the client | Release 0.3 | With the record |
|---|---:|---:|
| A write and a read | 10,048-10,152 | 10,379-10,513 |
| A lock and its unlock | 36,186-36,634 | 36,896-37,571 |
| An append | 9,061-9,231 | 9,321-9,343 |

That is about 300 instructions a reply, beside system calls and a round trip that the count leaves out. The first measurement showed 1,700, and a profile seemed to blame `malloc`. That guess was wrong: the first client of an address lists a folder
of up to 1,024 files to make room, and only one of the two runs that were subtracted did that.

The thread does not write by itself. A write to a frozen file system sleeps where no signal reaches it, and a process cannot end while any of its threads does that, so `fablock append`
would hang at its exit until the thaw. The write is made by a child that shares the memory and none of the descriptors, as holes are punched. Only that child is left behind.
Clients of one machine skip a write if the file is under half a second old, so 256 of them write about as often as one.

### What a record is about

A wrong accusation stops a healthy stripe until a restore, so every doubt is settled towards forgetting.

- **By address, and not by the region's id alone.** The id was the first idea, since it follows a server that comes back at a new address. But a drill that starts last night's snapshot on a
  spare machine has the same id. One `fablock status` of the drill would record its term, and the next look at the real server would stop that.
  `test_copy_at_another_address_never_stops_the_original` holds this.
- **A lower restore number is not proof.** A running client takes it for one. But restore numbers come from the date, and a machine that has just gone back may have a slow clock, so a proper
  restore can have a lower number than one that was recorded. A number counts as old only if a record saw it give way to a higher one.

### What failed

The first version put the recorded pair into the very first attach of stripes 1 and up, which costs no message. Five existing tests failed. They serve a never-used file by mistake, and expect
"serve the right file". The record got there first, and the message became "run `fablock restore`", which is the wrong advice while the right file is at hand. So the check for an unused file
comes first. Making the links that were already attached ask again was considered, and dropped: an answer still on its way would pair a new position with the recorded term's name, and accuse a sound server.

## What is still missed

[Witnesses of a disk](witnesses.md) has since dealt with another address, and with the 256 terms.

- Whatever is served before a client that saw more returns.
- A client whose `/dev/shm` and state folder both went back or were lost, as on the server's own machine or in a fresh container.
- After a kill that also takes `/dev/shm`, the last two seconds. After a power loss on the client, what its kernel had not written back.
- A server that comes back at another address, or a snapshot from before a restore that this user's clients saw only one side of.
- A rollback after which the server has been through more than 256 terms, and has passed the recorded position.
- A region that is opened by path. Its peers are on the file's machine, and go back with it.

`tests/bugs/test_remembering_clients.py` has the tests.
