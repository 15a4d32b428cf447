# Modelling the lock

## The problem

The lock had moved a long way from the design that had been checked: entry on the strength of a slot, bias, a claim
written before the record is read, commits, a resting cursor, and deaths inherited between lives. The model was written
from the C++, looking for a way to break it. It found no violation in the code. The safety bugs that tests did find were all in what it then left
out: damage ([damage.md](damage.md)) and caches shared within a host.

## Getting the state space down

The first model had 2.05 million states for 2 peers, 2 calls, a kill and a repair, and each further call or repair
multiplied that by about ten. The bounds that mattered were out of reach. These changes, made together, brought it to
0.55 million:

- `last_try()` became a withdrawal. The rest of it is a repair and a call that an idle peer can make anyway.
- A record write became one step, which either lands or kills its writer and leaves the record torn. "One writer at a
  time" is still checked, since every writer must have seen the value that it replaces.
- Entering merged into the access that decides it.
- A claim that its writer will never read again is erased.

The guess was that the cursor and the bell were the main cost, so `ANY_HEIR` replaces them with a free choice of heir.
It saved only a quarter at that size (0.42 million) and two fifths with 3 calls. So the large runs use the whole model.

Revocation is a rendezvous inside `unless`, so that it adds no state between the decision and the death.

Progress needs no search for cycles. Waiters block until the record has news for them. Once the faults stop, a repair
may start only when nothing else can move, so a wedge is an invalid end state and a livelock is a count of repairs.

That count did report a livelock, at 3 calls, and the fault was the model's. A favourite had died, and its challenger
was waiting with `claiming` set. Each sweep stopped at the challenger, and the search chose the sweeper every time,
never the challenger, whose own repair was due. Now a sweep waits until nobody else does. That is also the stricter
claim: waiters get through with no sweeper's help.

The first cell model had two peers that both read and wrote word by word, and did not finish 3 writes of 4 words in 45
seconds. With one chain of writers and one stalled reader it takes 0.39 million states. An assertion in the reader, that
what it accepts is the true line, is what lets the writers start from a snapshot.

## The searches were not as complete as they said

The large searches kept a hash of each state (`-DHC4`), which sounds like 96 bits. Then two runs of one model gave
1,591,778 states with whole states and 1,591,321 with hashes. The verifier's source showed why: unless its table has more
than 2³² slots, it fills those bits from a 32-bit hash. At 19.2 million states 1.1% were lost, and the first table of
results, which went up to 372 million, must have lost much more. `spec/check` now switches the verifier to its long hash.
The counts then match those on whole states exactly, at both of those sizes. The table of results was made again.

Listing the verifier's transitions (`pan -d`) found a second, smaller hole. An `atomic` block that holds only a `d_step`
does not end where it is closed, so two accesses ran on into the next: a new life's first write, and a sweep's last
read before its repair. Neither had hidden a violation.

## The dash

The dash was modelled from its design note while the code was being written. In the note it shut the door and then read
the record. Working through it for the model gave two owners: the dasher finds the door open for the next record and
shuts it, the release opens it again and frees the record, and the dasher enters with the door open behind it. Reading
the record first costs nothing and closes the gap. The wrong order is kept as the removal `DASH_RECORD_BEFORE_SHUTTING`,
which SPIN catches with 2 peers and 3 calls. The corrected dash passed from its first run.

It tripled the states: 23.6 million against 7.4, for 2 peers, 3 calls, a kill and a repair. Fusing each local decision
with the access after it, and forgetting the epoch of an outdated ring, brought that to 18.4. Ending a repair as soon as
its record has moved saved only 1 to 13% more, and was dropped because the code does not do that.

Three peers with 3 calls, a kill and a repair then would not have fitted beside the other searches, so `VICTIM` splits that search by
the seat that dies.

## Damage, and the mending

The mending of a torn record is there for damage that hides a finished write, so the model gained that fault, `DAMAGE`.
Under it the mending holds, and ten removals of its steps all fail. Its one violation was the checker's: a sweep takes a record that damage has
turned back for one that has moved on, and marks a dead holder as swept. No promise is broken, since the record is then
either reported as corrupt or mended, and so dirty.

`OLD_RINGS` first reported a wedge: a grant to a request that had entered by the splitter, whose slot says "claiming"
for ever after. That request had never rung, so the model allowed more than the code can do.

## What it missed

The simulator's swarms found two breaches of the bypass bound that the model had not. One takes a holder that dies
between clearing the bell and writing the record, with a waiter on each side of the cursor. That is three peers and a
kill, and the bound is out of reach for three peers even without one. The other takes a fenced write that is still on its
way, and in the model every write lands at once.

## Eight words

Six words took 66 million states for 3 writes, and eight seemed out of reach. But nothing tells the words of a half
apart, so the model sorts each half after every step. That left 2.9 million states for six words, and 46 million for eight.

## Removals that were not caught

- *Refusing to enter on a torn record.* Without it, 2 peers with 3 calls, a kill and a repair are still safe: whoever
  dies writing the record has shut the door already. The step is there for words that are still landing and for
  damage, which this model does not have.
- *The repair's flag, a sweep's look at torn records, and inheriting a death twice* survived the first bounds. They need
  two repairs or two kills, and are caught at those.
- *Moving the cursor, and a repair that starts at the cursor.* Two peers cannot show either, and 3 peers with 5 calls is
  too large for a test: a cursor that goes past its heir is caught only after 271 million states. The simulator's
  fairness tests cover them.
- *Ending a dead life's dash with its sweep* only prevents false alarms, which the promises allow after a death. The
  model shows that ending it is safe.

## What the scripted tests found

Besides damage: a favourite that had lost its bias took 9 accesses for an idle domain, against a budget of 8. It read
the claim twice. It now skips the second read if the record has moved, since the challenger has then gone.

Filling a table by starting all its peers in the same instant was slow, because they tried the free seats in the same
order: 256 joiners lost 20,282 splitters and took 387 ms of virtual time. Each joiner now has a stride of its own.

To see whether the scripts could fail, 17 mistakes were put into the code one at a time. Five went unnoticed: a death
inherited twice, a waiter that repairs without first asking the likely slots, a record not written back from a shared
cache, and both checks that a swept life explains no tear. Two of those tests had passed by luck, because the wrong repair
happened to pick the real holder as its heir. Each of the five now has a test that it fails.

The first test of a stall at every step used a new seed for each step. Seeds number the steps differently, so some were
never hit. Now a whole sweep has one seed, and there are twelve sweeps.

## The largest searches

None found a violation. `CALLS` counts all peers' calls, and `REPAIRS` those begun while faults go on. The three rows
with `VICTIM` together cover a revocation of any seat. Each search used one core of a busy 32-core AMD EPYC VM, and at
most 30 GB:

```console
$ GLIBC_TUNABLES=glibc.malloc.hugetlb=1 PAN_FLAGS=-O2 PAN_OPTIONS=-w28 spec/check ARGUMENTS
```

| Arguments | Million states | Seconds |
|---|---:|---:|
| `lock PEERS=2 CALLS=4 KILLS=1 REPAIRS=2` | 1,122 | 2,190 |
| `lock PEERS=3 CALLS=3 KILLS=1 REPAIRS=1 VICTIM=0` | 532 | 1,370 |
| `lock PEERS=3 CALLS=3 KILLS=1 REPAIRS=1 VICTIM=1` | 535 | 1,430 |
| `lock PEERS=3 CALLS=3 KILLS=1 REPAIRS=1 VICTIM=2` | 532 | 1,470 |
| `lock PEERS=3 CALLS=3 KILLS=0 REPAIRS=2` | 726 | 1,680 |
| `lock PEERS=3 CALLS=2 KILLS=1 REPAIRS=2` | 468 | 1,130 |
| `lock PEERS=2 CALLS=2 KILLS=2 REPAIRS=2` | 48 | 73 |
| `lock PEERS=2 CALLS=3 KILLS=1 REPAIRS=1 DAMAGE` | 59 | 84 |
| `lock PEERS=2 CALLS=5 KILLS=1 REPAIRS=0 BYPASS OLD_RINGS` | 97 | 161 |
| `lock PEERS=2 CALLS=4 KILLS=0 REPAIRS=2 BYPASS OLD_RINGS` | 45 | 56 |
| `lock PEERS=2 CALLS=3 KILLS=1 REPAIRS=1 PROGRESS OLD_RINGS` | 45 | 62 |
| `lock PEERS=3 CALLS=2 KILLS=1 REPAIRS=1 PROGRESS OLD_RINGS` | 66 | 118 |
| `lock PEERS=2 CALLS=2 KILLS=2 REPAIRS=1 PROGRESS TORN_SLOTS` | 39 | 45 |
| `offer HOLDERS=1 HOLDS=2 ROWS=2 WINDOW=2 KILLS=1` | 22 | 43 |
| `cell WORDS=8 WRITES=3 CRASHES=2` | 180 | 1,250 |
| `cell WORDS=6 WRITES=4 CRASHES=2` | 50 | 179 |
| `cell WORDS=4 WRITES=5 CRASHES=3` | 6 | 15 |

`-w` sizes the hash table, and affects only time and memory. It was 29 for the first row, 27 for the sixth, and 26 for
those under 200 million states.

The bypass bound is thus proved only for two peers. With three, `CALLS=5 KILLS=0 REPAIRS=0 BYPASS TIMEOUTS=0 OLD_RINGS`
had met no violation in 869 million states and 41 minutes, and did not finish.

Three removals take too long for the test suite:

```console
$ spec/check lock PEERS=2 CALLS=2 KILLS=1 REPAIRS=2 DAMAGE WITHOUT=RECORD_AFTER_OUTSIDE
$ spec/check lock PEERS=2 CALLS=6 KILLS=0 REPAIRS=0 BYPASS WITHOUT=CLEARING_THE_BELL_BEFORE_SLOTS
$ spec/check lock PEERS=3 CALLS=5 KILLS=0 REPAIRS=0 BYPASS TIMEOUTS=0 WITHOUT=STOPPING_THE_CURSOR_AT_THE_HEIR  # 7 GB
```

A search takes 24 bytes of memory for each state. The three batches in which the lock's model reorders accesses are the unseen claim's reads, the
splitter's two writes and a release's reads of slots.

## The same on format 3

The lock's model has gained waiters that step outside at any time, under `DAMAGE`, and holders that vouch for themselves, under `WITNESS`. These runs took one core each, at the lowest priority on a crowded machine, so their times say little.

| Arguments | Million states | Seconds |
|---|---:|---:|
| `lock PEERS=3 CALLS=2 KILLS=1 REPAIRS=2` | 468 | 1,670 |
| `lock PEERS=2 CALLS=2 KILLS=2 REPAIRS=2` | 48 | 82 |
| `lock PEERS=2 CALLS=3 KILLS=1 REPAIRS=1 DAMAGE` | 66 | 128 |
| `lock PEERS=2 CALLS=3 KILLS=1 REPAIRS=1 WITNESS` | 24 | 44 |
| `lock PEERS=2 CALLS=5 KILLS=1 REPAIRS=0 BYPASS OLD_RINGS` | 97 | 246 |
| `lock PEERS=2 CALLS=4 KILLS=0 REPAIRS=2 BYPASS OLD_RINGS` | 45 | 91 |
| `lock PEERS=2 CALLS=3 KILLS=1 REPAIRS=1 PROGRESS OLD_RINGS` | 45 | 84 |
| `lock PEERS=3 CALLS=2 KILLS=1 REPAIRS=1 PROGRESS OLD_RINGS` | 66 | 170 |
| `lock PEERS=2 CALLS=2 KILLS=2 REPAIRS=1 PROGRESS TORN_SLOTS` | 39 | 68 |
| `offer HOLDERS=1 HOLDS=2 ROWS=2 WINDOW=2 KILLS=1` | 22 | 20 |
| `repairer PEERS=3 REPAIRS=4 FENCES=2` | 3 | 5 |
| `cell WORDS=8 WRITES=3 CRASHES=2` | 180 | 1,480 |
| `cell WORDS=6 WRITES=4 CRASHES=2` | 50 | 248 |
| `cell WORDS=4 WRITES=5 CRASHES=3` | 6 | 20 |

None found a violation. The three slow removals were each caught, after 11, 11 and 271 million states.

`sweep SWEEPERS=2 CALLS=3 KILLS=3`, from before that model knew of serving, had met no violation when it ran out of its 8 GB at 323 million states.
With serving, it finishes at `SWEEPERS=2 CALLS=2 KILLS=2` (5.7 million) and at `SWEEPERS=1 CALLS=3 KILLS=2` (0.5). `SWEEPERS=2 CALLS=3 KILLS=2` had met none when it used up 1.5 GB, at 60 million.
The first five searches of the earlier table were not finished again: they need more memory or time than there was, and their model has not changed. Outside `DAMAGE`, each search that was repeated has the same count as before, to the million.
