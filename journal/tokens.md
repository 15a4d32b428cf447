# Settling a token after its row is gone

A token must be settled even when a consumer has already dropped and erased the row. In format 2 the answer lived in three places, and strangers reused all of them:
the frame, which a truncation erases; the head line's three cuts; and, for an offered row, a verdict slot that the seat's next parcel overwrites. The rule now is that
**whoever reuses evidence copies it first, and a lack of evidence counts only where an intact record says that nothing was lost.**

## Cuts

A fourth cut pushes the oldest into the column's redo area, which a column hardly uses. `docs/catalogue-format.md` has the layout.

| Option | Verdict |
|---|---|
| Log a cut only if a frame lies past the tail | Wrong. Through a server a token can exist whose frame never landed, and it would settle as committed |
| Remember outcomes in the sender's memory | Any peer must be able to settle |
| Spill from the far end of the area, and have a large redo raise the horizon first | Needs a second horizon, and the head line has no free word |
| No count: find the end of the log by reading it | 512 KiB for each column of each dead holder, in the repair before the first append |
| Two cuts a line | Twice the horizon, but a read before each write. Not taken |
| **A line for each cut, which names the horizon before it** | Taken. The count is only a hint. Settling follows the chain back from the head line's horizon, and stops at the first hole |

The chain made three special cases unnecessary. A restore that raises the horizon by itself, a redo that overwrites spilled lines, and a full disk that refuses the page each just leave a hole.

My first version left the whole of a column's largest redo (12 KiB) free. A region of 256 MiB with the default 4,096 domains has areas of 4 KiB, and so got nothing. Small areas now give their second half.

## Verdicts

A verdict is copied by the life that would overwrite it: the sender, if an `append` has left with the token, or the seat's next life, if it finds the mailbox open. [The format](format-of-offers.md) has the layout.
A token has 50 bits to spare besides the parcel's name, and that shaped everything.

| What the token carries | Verdict |
|---|---|
| Holder, slot and life | Enough to find a verdict, but not to know that a missing one never existed. A life that has evicted one of its own copies could never say no again |
| A hash of the slot's words from before the parcel, so that "no" is positive too | Proof against damage. But a parcel that never reached its server leaves nothing to tell a successor that the slot matters, and that is the commonest token in doubt. Every life would have to copy every slot: 1 KiB for each holder |
| **The seat, and its log's count when the parcel was sent** | Taken. No line since then is missing, so no verdict is. The search covers all of the seat's slots, which is 64 KiB with 64 seats, and runs only once the rows are gone |

Three things were not obvious.

- A successor may take the seat before its predecessor is swept, and the holder may still answer the old parcel after the copy. The copy would say no, and the true verdict would then be overwritten.
  So a mailbox is taken over only after the holder's farewell. Until then the successor takes the lock. Waiting instead would have stalled, since only a posted parcel makes a sender check its route.
- Copying a whole window of 64 slots for each of 63 holders would use up the log in two deaths. The mailbox's head bounds the undecided parcels, usually to a few.
- Heads and verdicts lay in the same bytes on memory and over a network, but in different layouts. A region that was opened by path and later served would have lost verdicts with no trace. Each now has its own,
  which takes 136 to 1,088 bytes from each ring.

## What cannot be fixed

Each death inside a commit leaves one independent bit, and nobody can tell an asker that is paused from one that is dead. Finite memory cannot keep all those bits, so there is a horizon:
about 8,000 deaths in one column, or 2,000 kept verdicts of one seat, with the default sizes. Past it the answer is `truncated`, never a guess.

A verdict word used to be checked only against its parcel's name, so garbage looked like another parcel's verdict, and [the token settled as not committed](bugs/damaged-verdict-looks-like-none.md).
A seal now checks itself. A verdict that is zeroed still looks like none once the rows are gone.

## Costs

By counting accesses, not by measurement:

| When | Cost |
|---|---|
| A life's first offer on a stripe | One more read, and a write if the seat has no log. One page of the file for each seat that offers |
| An `append` that timed out, as its parcel is decided | One round trip of the exchange |
| A successor's first offer to a holder that its predecessor left open | About five round trips |
| A repair that logs a fourth cut or later | Three round trips, and a page for every 64 cuts |

The fault search and the audit no longer excuse `truncated` from `settle` or a submission, nor does the benchmark's checker.
