# Seats that are opened while the region runs

A region's seats were fixed, because each domain has a slot for each seat. A layout for 1,024 seats removes the limit, but every creation then wrote 1,024 slots,
and every repair, steward and roster read 1,024 lines. This entry is about making that layout cost what a small one does. [The quotas](quotas.md) have the rest.

## Who opens a seat

| Option | A repair reads, with the default quota of 64 | What it needs |
|---|---|---|
| Write 64 more slots into every domain at each resize | 64 slots | 268 MB of writes for each bank with 65,536 columns, under the catalogue's lock. It was [built once](not-landed/seats.md) |
| Each life sets its bank's word on a stripe before its first write there. This was the design, with banks of 64 | 64 slots, or 128 once a tool has sat in seat 64 | A rule at every place where a life first writes a slot, a claim, a request or a mailbox. A joiner must prefer the lowest bank, which makes a crowd collide |
| One word for each stripe, with the number of seats | 66 slots | A late write by a dead resizer could lower it, and so hide an owner |
| **A resize sets the words on every stripe, and only then lets joiners in. Banks have 16 seats** | 80 slots, and 512 bytes of banks | Nothing of a life. A resize needs every stripe |

The last was chosen, since it has no rule for lives at all. What it gives up is that a region with a quota of 1,024 and ten peers reads all 1,024 slots, as such a region always did. With `resize` there is no reason to ask for that early.
Only the last was built, so the figures are counts from the layout.

Banks of 64 would have made the default quota of 64 and its two seats for tools into 128 open seats. Banks of one byte would have fitted a line, but a server stores no less than a word.

A resize writes only the words that it sets, so a write that lands late closes nothing. `spec/banks.pml` has two resizers that are not kept apart at all, and finds the second owner if either writes the whole row of words.
With four seats it has 35 million states. Each of its four steps is needed.

A repairer reads the banks with its second look at the record, so they cost no round trip. An office reads them in the batch that has the slots, and makes that step again if it read too few.
A steward looks at them every 10 ms, which only decides how soon a new sender is served. Its first reading of the revocations still covers all 1,024 seats, since a seat may be opened, used and revoked between its taking the office and its writing the term line.

## What a blank slot is

The design said that zeros are idle. That was a wrong guess: a hole in the lock table does not read as zeros. It is masked to read as garbage, by path and through a server.

| Option | Why not |
|---|---|
| Put the slots outside the table, where holes are zeros | A server refuses writes to data when its disk is full, and locks must go on |
| Take the mask off the slots | The label, the server, the simulator and the mirrors' copies would all need a flag. `init --force` would need a discard inside the table, which servers refuse |
| Have the client work out the mask | It would need the label's id, and `init --force` would still have to erase |
| **A line that is no cell of this table is idle** | Chosen |

Every write of a slot is a whole cell, and a server refuses a page whose checksum is wrong. So a line that does not decode was never written. An earlier table's slots have another salt, so `init --force` erases nothing.
The price is that a stray write by a client, or a bit that flips in a server's memory, can now hide a slot in such a region, where the cell's own checksum used to show it.

A line of garbage passes as a torn cell about once in 2^34. Among the 16 million blank slots of 256 peers and 65,536 columns, that would have blocked a domain in one region of a thousand. So a line with more than four different tags is blank whatever its checksum says.

## A stricter blank

That price was two owners after one flipped bit, so the rule was narrowed, on the reader's side alone. "Only zeros are blank" cannot work, for the reasons above. A slot that was never written is one of two things, and each can be recognised.

| The line | It is | How a reader knows |
|---|---|---|
| Over four different tags | Blank if it is a hole, and otherwise damaged | The mask is an odd number times the powers of a constant, in an exclusive or with one word. That fixes the lowest bit in which two of its words differ, whatever the label's id. So the earlier guess, that a client needs that id, was wrong. Random bytes pass once in 2^31 |
| A half has this table's checksum | This table's, whole or damaged | Damage to a word spares the other half. A life writes its slot once before it locks, so both halves are in use whenever the slot matters |
| One word eight times, such as zeros | Damaged | No cell is so |
| Any other | An earlier table's cell, and so blank | [A stray write can look so](bugs/stray-write-hides-a-slot.md) |

This has a price too. After `init --force` through servers, one in 2^23 of the slots that the earlier table wrote has this table's checksum by chance. It then gives `corrupt` for its domain, until a restore. For 65,536 such slots that is under one format in a hundred, and a region that was never formatted twice has none.
Requiring that one flipped bit explain the line would have made that 256 times rarer, but would have missed a stray byte. A named error was preferred to a second owner.

The simulator's format used to fill the unwritten slots of a written page with its own garbage. It now leaves them as holes, as a real format does.

## By path

The design marked a backup as being for servers only. It turned out simpler to let the reader's back end decide. By path a blank slot is damage, as it always was, and a restore or a creation there writes the slots of the open seats.
So a backup has no slots at all, every recipe for a backup works as before, and nothing is marked. Only opening more seats is refused by path.

## The slots lie apart

With the slots between them, the first six lines of two domains would be 65,920 bytes apart, and each record would have a page to itself. So in this layout those lines lie together, ten domains to a page.
For 65,536 columns that is 6,144 pages where there were 65,536, both for a creation and for a checkpoint after every tail has moved. The gain in time was not measured by itself.

## The checks

`tests/faults/quota_test.cpp` has a peer that hears of no resize meet a holder in a new bank, as a repairer by either of its two ways, and as an office. The search's mix `quotas` resizes under faults, and restarted peers sit in the new seats. Each of five removals is caught by one of those tests.

Two bugs of the first landing were on main for a quarter of an hour. A new class had the name of one in `dataset/`, and the linker mixed them, which crashed appends. And a repairer that had left out a damaged slot of an empty seat took that for a seat that it had missed, and never finished.
The project's tests caught both, but had not been run first. The first run of the search took all of the machine's memory, because the simulator stored the zeros of a discard of a terabyte.
