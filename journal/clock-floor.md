# A floor for epochs from the clock

## The problem

Three faults leave no witness. Two of them grant epochs again, so a fencing token that an outside system has seen comes back, held by somebody else. `test_machine_snapshot_repeats_epochs` showed that on real processes.
The lost writes cannot be saved. The epochs can, since a start may skip numbers whether or not anything was lost.

## Why the three cannot be told from sound executions

A program decides by what it reads. Call that its *view*: the file, both marks, the kernel's answers, the other mirrors, and what each client that connects remembers. If a sound execution and a faulty one end in the same
view, any rule does the same after both. It must serve after the sound one, so it serves after the faulty one.

| Fault | The sound execution | The faulty one, with the same view |
|---|---|---|
| A machine's snapshot | The machine stops in state S, and starts at time t | It passes S, confirms a write, is put back to S, and starts at t. All of its disks went back, and the boot id is new in both |
| Two mirrors go back | Mirror C is cut off at S. A and B stop at S, and start at t | C is cut off at S. A and B go on and confirm a write, which needs only two. They are put back to S, and start at t. C heard the same messages in both |
| A hidden failed write-back | A peer is killed just before it stores to page P | It stores to P, confirms that, and is killed. The disk refuses P, another program's sync takes the error, and the kernel drops P. On a file system with no count of errors, nothing of that store is left |

In the third, the marks count writes, but they cannot say which page a write went to. So the faulty view is also that of a peer whose store left P as it was, or went to a page that the disk took.
A checksum of each page would tell, but a store and its checksum cannot be made one step against a kill without a log, and that is what a word server is.

A clock is no witness, since t is the same in both. Refusing after every stop would be safe, and would end all recovery without an operator. Only something that did not go back can tell:
a client that saw more, or a mirror that had the write. No rule can make one exist.

## The options

The costs in this table are counted from the protocol, and only the last row was built.

| Who raises the floor, and when | Cost | Verdict |
|---|---|---|
| Each life, from its own clock | A skip for each domain and life: up to 262,144 for 64 peers and 4,096 columns. Every `fablock run` skips, so no two epochs are consecutive | Too dear. It would also cover a new program on a machine whose memory went back |
| Nobody: each life derives it from the machine's uptime | No stored state | A container has its host's uptime, and a server's would have to be sent |
| Each server, as it starts, in every record | A write of each domain before it serves, through Raft | It makes a start as slow as the region is large, and a server would have to know the lock |
| Every life, again at each election | A round trip for each domain in the middle of a failover | The worst moment. And a life that carried on would have refused a server that lacked what it saw |
| The first life that joins after a start | One read for each life, in a round trip that it makes anyway. One write for each start | Kept |

A start has a name that processes agree on. Through servers it is a hash of the stripes' random names of their terms, which each welcome had already, so no server and no message changed. By path it is the stamped boot and mounting.
A container keeps its host's boot id, so a peer that finds no twin of its mark in memory counts that as a start too. At first I also required the mark in the state folder, to spare a new user the skip. A model that tested it
showed that a container which keeps neither, the very case with no witness, then never started. Now a program with no state folder skips at every join. A life that finds another name in the floor's line stores the clock's value there.

A grant below the floor could be released with a jump, as a growth does, and taken again. That sends a waiter to the back of the queue, which breaks the bound on bypasses, and fails a `try_lock` of a free lock.
Instead the holder writes the floor into the record as its own epoch, just as a commit does, and only then returns. So the protocol has no new state.

## The rate, and a wrong guess

The review that proposed this had 65,536 epochs a second, and a cap somewhere below 48 bits. I began with that, and it is unsafe. A restore adds 2^40 to what a backup knows. At that rate a region that is 194 days old is past 2^40
at its next restart, and one wrong clock gets it there at once. Restoring an earlier backup would then *lower* the epochs, which no release has done.

| Way out | Verdict |
|---|---|
| The restore adds its own clock | Then safety rests on that clock |
| Each raise goes into the restores' note first | Mirrors have no note, and their `--above` may be as old as the last restore |
| A margin of 2^44 | About a sixteenth of the restores, and only 8 years |
| Cap each start's jump | Two starts from one snapshot then reach the same epoch |
| Keep the whole rise within half a margin | Kept. Notes, `--above` and mirrors stay as they were |

That leaves 2^39 epochs between restores: 17 years at 1,024 a second, or 97 days at 65,536. I took the first. Leaders and jobs, whose epochs go to outside systems, are far slower than that.
A busy column is not, and is not protected. A restore does add its clock's value as well, which costs nothing in safety: two restores of one snapshot then differ, and with a right clock the whole margin is left for lost grants.

## What it meets

| Mechanism | How they fit |
|---|---|
| A handle that has missed 2,048 epochs asks the catalogue | A skip looks like that, so each handle asks once. Hiding the skip would also hide a growth's 4,096 |
| Deleting a domain raises the root's floor | The clock counts from its own stored base, so the two do not compound. With a fixed base, a model that tested it showed that one busy domain's removal put every later domain above the floor. So a start now moves the base up by what grants alone have added to the root's floor. A restore does the same with the highest epoch that it finds, or one busy domain would make two restores alike |
| The rate of grants in `status` | It took a skip for thousands of grants, as the same model found. It now counts from the floor if a domain has crossed that |
| Tokens and cuts | They compare epochs, and never count them. A lost row's token can no longer match a new row's epoch |
| A crash in the skip | Nobody has been told the new epoch, and the repair goes past whichever record stands |
| Damage to the line | There is no floor until a restore, and `check` says so. Beginning again from the root could use the range twice |
| `init --force` | It reads the floor and the clock. By path it does so before it revokes, so a peer that opens its first domain in that moment, after a start, with a clock 49 days ahead of the format's on the same machine, could pass it. That was left |

## Measured

In the simulator, with the real client and servers, round trips of 2 ms and syncs of 0.5 ms:

| An idle `try_lock` after a restart | A lone server | Three mirrors |
|---|---|---|
| The domain's first, which skips | 5.0 ms | 9.6 ms |
| The next | 2.5 ms | 4.6 ms |

The tests that hold an idle acquire to 6 accesses, a favourite's to 2, and a served one to one round trip pass unchanged. The benchmark was not run for this change. A grant pays one load and one comparison.

In a third of the fault search's seeds, every process now finds a new start, and has a clock that is wrong by up to 73 years either way. Eight mixes with 795 runs made 3,179 skips, and the checker found nothing.

Two things went wrong on the way. A date 200 years ahead overflowed as it was converted from nanoseconds, which gave no floor at all. And three tests of a full server depended on where a heartbeat fell within 5 ms, which the first
write of the floor moved. They now wait out the server's cached look at its disk.

The price is that epochs are no longer consecutive across a server's restart. Several tests had used that to show that nothing was lost. They now read the last epoch from `status` before the next grant.

## Not built

A snapshot with its memory resumes servers and peers, so nothing starts. Recent kernels show a generation counter in `/dev/vmclock0` that would tell. This machine has no such device, so that could not be tested, and was not built.
