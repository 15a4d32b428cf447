# Waiting with no lock

Nine bugs had the library hold a lock while it waited for something else: stripe 0, a new domain's stripe, or a backup's disk. No revocation completes during an outage, so each such wait stopped a healthy domain until the outage ended.

## The rule

A hold that the library takes for itself waits at length only for its own stripe. For anything else it does one of these.

| Way | Where |
|---|---|
| Do without the answer | The roster, the mailboxes, and the timekeeper's last bell |
| Find the answer on its own stripe | Whether a domain still exists, and where it lies |
| Give the locks back, wait, and start again | A lock after a death, `grow`, `remove`, `truncate_all`, a creation and a backup |
| Split the work into two holds | A column's first `keep` |

`UnlessSilent` bounds the first and third. It gives up only on a server that has left a request unanswered for its usual patience, so a slow or distant one changes nothing.

One rule in the fabric, which would time out any holder's access to another stripe, was not built. The fabric cannot tell the library's holds from a user's guards, whose calls must wait, and each caller would still need its own way on.

## Writes that are on their way

A read can be given up for nothing. A creation *writes* the new domain's lock, which is garbage until then, and so has no lock to protect it. If the catalogue is released while that write is on its way, it can land on the next domain at the same index.

| Option | Verdict |
|---|---|
| Keep the catalogue until the stripe is back | The bug |
| End the creator's life | The revocation needs the silent stripe, and the creator would lose its other locks |
| A second lock, for creators only | Not built. No index is free for it in an existing region, and the sweep, the backup and the restore would all have to know it |
| Write every lock when the region is formatted | Not built. A table for a million domains would no longer be sparse |
| **Name the writer and its stripes in the root** | Chosen. Its three words were zeros, so nothing is migrated |

The writer queues a receipt behind its writes, on the same link, so the receipt lands only after them. The next change to such a stripe needs that receipt or the writer's revocation. It names the writer as an obstacle, so one that alone is cut off is revoked.
It then recovers the catalogue as after a crash. The writer has nothing left to do, and may close or die. Changes to other stripes go on, since each stripe has its own free lists.

At first the limit on these writes had a deadline that had already passed. The simulator's search times out some accesses past a deadline, and so found five creators that made no progress, and a backup that kept starting again. A deadline that was always 2 s ahead failed the table of calls, since each new try then kept the catalogue for 2 s. It is now 2 s ahead unless a server is known to be silent.

Later the search found two more such creators, at `swarm/all/4/3/1000` and `swarm/capacity/11/3/1000`. `place()` read a stripe's free lists under a deadline that had passed, even on memory, where no stripe can be silent and the plan has not
fetched them ahead. It now does so only over a network. Real memory has no timeouts, so only the simulator could show it.

## What remains

- A removal, a growth or a `truncate_all` that an outage meets in mid-change [keeps its locks](bugs/change-in-outage-keeps-locks.md).
- A recovery after a crash begins only once every stripe answers. If one falls silent after that, it keeps the catalogue.
- The root has room for one writer. A growth that meets a second stripe's outage meanwhile keeps the catalogue, as before.
- A creation of many domains leaves all the stripes that it wrote unsettled, so their domains cannot be grown or removed until the silent one is back. [They can be locked meanwhile](bugs/unsettled-stripe-keeps-changes-domain-locked.md).
