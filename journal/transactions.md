# All-or-nothing changes

## The problem

A dictionary, a compactor and a consumer with a cursor each needed a recovery scheme of their own, because only rows were atomic. And each
`Guard::write` waits for its answer: 1,000 scattered writes through a server on disk took 330 to 500 ms.

## Redo, not undo

An undo log must read the old bytes, which is a round trip, and a reader with no seat would have to wait for somebody to roll back. A redo area needs no read, and such a
reader can lay it over its copy. Copying the extent on write would move every address.

## Where the area lives

These were weighed on paper.

| Place | Against |
|---|---|
| In the extent | It changes the size that users see, and a full column, which most needs truncating, has no room |
| One for each seat | The limit would be larger in small regions. But the seat's next life must not write there until the dead one's transactions are finished, for which it needs their locks; and threads would have to share it out |
| Allocated at first use | It fails in a pool that default domains have filled, which is the usual one |
| One for each index, set aside with the offers (kept) | It takes up to 1/16 of the addresses, 1/32 by default, though a sparse file stores only what is written. The limit shrinks with the region |

The kept one needs no allocator and no further lock: the domain's own lock guards it.

## The commit

It is the commit of a [row for several columns](multi-column-commit.md): one write of a decider's record, with promises that the decider's next owner
delivers. Rows keep their frames, so readers, tokens and restores treat them as before. A domain with writes or a truncation has no frame at a tail to show that it is prepared,
so it says so in its record, for one more access. `truncate_all` decides under the catalogue's lock, and building on that would have put
every transaction of the region through one lock.

A promise is delivered into the line that also has the blank count, and a write-back covers its whole line. So a late delivery could undo a later owner's count, and turn
its bytes into zeros. Two rules prevent it, and the model fails without either: deliver only while that very redo is in force, and end
an inherited redo only under the catalogue's lock.

## Waiting

Over a network the areas, the commit and the writes can travel as one run, since a run keeps its order. The price is that a failure
leaves the outcome `unknown` where waiting for the commit would sometimes have known it.

| Through a server on disk | Wait for the commit | One run (kept) |
|---|---|---|
| Updates, one process | 465-490/s | 532-600/s |
| The dictionary with 95% lookups, 32 processes | 3,900-4,500/s | 5,700-6,400/s |

These are from `fablock-raw-costs` on loopback, on a busy 32-core AMD EPYC VM, in three runs of 1 s. The loser is `bench/alternatives/transaction-waits.patch`.
Locking, 1,000 scattered writes and unlocking now take 1.4 to 1.6 ms there. On memory they take 0.7 ms with or without atomicity, since the area is one contiguous write.

## What went wrong on the way

- Erasing truncated rows goes in steps, each of which first repairs the column. Run inside a transaction, that repair would have finished the transaction under its
  writer. So a redo only moves the head, and the erasure follows the end of the phase.
- Deleting a domain first applied its redo, so that the area could be erased. On a full disk that would have stopped the one call that makes room. The area of such
  a domain is now erased after the deletion, and a second crash just then leaves it.
- On a full disk, a transaction on memory can commit and then find no room for its writes. It stays whole, and peeks see it, but owners get `no_space` until there is room.
