# A million domains

## The problem

A review measured 64 s to create a million domains on `direct`, 11 s to open them, and 2.1 GB in each peer. So 256 peers with 65,536 columns each would have needed 34 GB, and 17 million writes of slots before their first row.

A profile put 49% of the time in the fence, since each of a domain's 70 lines was a store of its own. Of the 2 KB, the lock had 928 bytes and its `Holding` 504.

## What was built

| Change | Why it is safe |
|---|---|
| Past 10,000 locks, a life opens a domain without its lock. The first call that needs it binds it | It is the path that every handle takes after a rejoin. A life's first domain is always bound, since that raises the clock's floor |
| All the names of a batch walk their chains together | Each name has the same reads, in the same order. One name is a batch of one, so there is one walk to test |
| A creation's stores pass through `GatheringFabric`, which joins neighbours and hands them over together | Nothing is held past a fence or a read, and stores between two fences never had an order |
| The table's pages are reserved for a whole batch, and a change keeps its lines in one table in an arena | They change no write |
| An open domain is one allocation, with one copy of its entry. Its mutex is shared, and the copies of the life for peeks belong to the peer | A peeked domain used to take 4 KB more |

`fablock-scale --domains 262144` gave these, multiplied by four. They are single runs on a crowded 32-core virtual machine. The first row is from 65,536, multiplied by 16.

| State | Create | Open | Memory |
|---|---|---|---|
| Before | 55 s | 9.5 s | 2,170 MB |
| All but the fourth change | 18 s | 2.5 s | 231 MB |
| All | 11.7 s | 1.6 s | 265 MB |

The fourth change does not touch opening, so some of the last step is the machine's noise. A whole million then took 12.1 s, 2.2 s and 264 MB.

Through three mirrors on loopback, with 256 seats and 16,384 domains, opening went from 0.56 s of the peer's processor time to 0.05, and from 0.26 s of the servers' to 0.04. Creating went from 3.5 s to 2.2.
In the simulator a batch of 1,024 names on four stripes takes 37 round trips to create and 16 to open, with their locks.

## What is left

The aims were 3 s, 1 s and 150 MB. Creating writes 4.9 GB of fresh pages, and the kernel has two fifths of its time. The servers still take 0.4 ms between them for each domain of 256 seats.
Only leaving the slots unwritten would change that. But then zeros in a slot would mean "idle", and damage could hide an owner, so it was not built.
Half of an opening is the kernel's too. An open domain's entry has 80 bytes, and the handle that keeps its table open has 64.

## Options that lost

| Option | Why |
|---|---|
| Never bind at the opening | A first lock would cost several more accesses, and need stripe 0, in every small program |
| One count of references for a whole batch's handles | It would save 64 bytes each, but one handle would keep 1,024 domains |
| Find many names by listing the catalogue | It reads every entry, however few are wanted, and 384 bytes for each against about 260 |

## The deleted name

The review also reported that a deleted name keeps 200 bytes for ever. That was not reproduced. Loops that opened, locked, appended to or submitted to 6,000 names, and deleted each, kept nothing by the allocator's count,
apart from Python's bounded cache of handles. What did stay was a node of the peer's map for each *index* that had ever been opened, which looks the same while indices are not reused. It now goes with the last handle.
A lock that has been used stays until the life ends, and a column's queue until its index is reused. Both are bounded by the size of the table.
