# Offers of older formats

Up to format 5, a peer could *offer* its rows to the holder of a busy column, which then *served* it by committing them. Today rows go to a [steward](../docs/stewards.md) instead, and nobody writes these mailboxes.
This page says what they hold, because the token of an offered row still settles. The migration wipes their rows and keeps their verdicts.

## Mailboxes

Each stripe has a *mailbox* from every seat to every other, in [reserved space](../docs/catalogue-format.md#reserved-space).
A *hold* is one epoch of one column, and a *parcel* is some rows addressed to one hold. The holder's *verdict* on a parcel is two words: an
*intent* before the commit and a *seal* after it. Until then a *pledge* stands in the seal's place.

| Words | Writer | Content, with sizes in bits |
|---|---|---|
| Ring | Sender | Parcels: checksum (64), epoch (64), generation (64), index (24), a twist (8), life, number (32 each), bytes of rows (16), bits 31 to 46 of a known tail; then each row behind its size (32) |
| Head | Sender | Start and end of the undecided parcels, in words (14 each), the first's number (16), check (20) |
| Next number | Sender | Over a network, after the holder's heads: the next parcel's number (32), check (32). It lands before the head, and tells a later life how many verdicts to copy |
| Opening | Sender | The life that may have parcels undecided; 2³² − 2 once it is closed; or 0 if it has never been open (32), check (32) |
| Intent | Holder | The low bits of the first row's position (32), check (32), seeded with the parcel's *name*: 43 bits of its checksum. The sender twists a parcel until the slot's old words do not pass |
| Pledge | Holder | 0 (1), part of the name (15), the top of the intent that is being replaced (24), check (24) |
| Seal | Holder | 1 (1), part of the name (31), check (32). Anybody can verify a seal or a pledge, and so tell whose verdict it is even if the intent is damaged |
| Farewell | Holder | The sender's newest life that it will never serve again (32), check (32). In the holder's own place: the life that is serving, or 0 |
| Ruling | Holder | A word beside the anchor of its farewells. It says that each of its slots, for both back ends, has been filled with the verdict of no parcel, which comes before the seat first serves. A holder that finds its ruling gone fills only the mailboxes that have never been open |
| Anchor | Each, for its openings or farewells | 0 (32), check (32). Once it is written, one of those that fails its check is damage, and holds the sweep back |

A blank word in a ruled slot is damage, and so is a pledge or a seal that fails its check. Any other such word says nothing.

| | Invariant |
|---|---|
| O1 | Only the hold that a parcel names can commit it |
| O2 | A holder takes a sender's parcels in order, and none twice. If it cannot take one for a hold that stands, it ends that hold |
| O3 | A parcel's intent lands before its commit, and its seal after. So once the hold has ended, an untouched verdict means no |
| O4 | A life is swept, and `fablock revoke` returns, only when each holder to which it had an open mailbox has bid it farewell, has stopped serving or is revoked |
| O5 | A verdict that a token may ask for is copied before its slot is used again |

### Verdicts that are kept

An offered row's token is settled from the column while the rows are there, and from its verdict after that. Each seat keeps a log of verdicts in the ring of its mailbox to
itself: a checked count (38), and then lines of three verdicts, the line's number and a checksum. The newest line overwrites the oldest.

| Who copies | What | When |
|---|---|---|
| The sender | The verdict of a parcel whose `append` has left with a token. If it is damaged, the sender skips a number instead | As it decides the parcel |
| A later life of the seat | The verdicts of the parcels that the mailbox's head shows | Before it uses a mailbox that it finds open. Until the holder has bid the earlier life farewell, it takes the lock instead |

The token has the parcel's name above its index, the log's count above its generation and epoch, and the seat above its position. If every line since that count is intact, and neither
they nor the slots have the verdict, the answer is no. A new log starts at a random count, so a restore, which wipes the mailboxes, leads to no such answer. Heads and verdicts have
one place on memory and another over a network, so a token outlasts a change from one to the other.

That answer also needs each of those verdicts to show whose it is, and each holder that the sender has used to show its ruling. Otherwise `settle` fails with `truncated`, and the row stays in doubt.
