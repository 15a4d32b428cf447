# Who gets the free bits of format 6

Loans, wide holds, leases and shared holds all want bits of the record or the slot, and they are built in different stages. So the bits were dealt out before any of them began. A bit that is dealt is zero until its feature lands.

| Line | Bits | For | Where they come from |
|---|---|---|---|
| Record | 1 | `owed`: the office is next at the end of this round | `biased` in an owned record, which means serving today. So serving must go before loans come |
| Record | 1 | `shared`: readers may be inside | The top bit of the request, which keeps 45. An office's request is all ones, so [that value is never read as shared](shared-holds.md), and nothing is migrated |
| Slot | 1 | `wide`: this hold may write to another stripe | The 16 free bits |
| Slot | 1 | The holder is a keeper of `fablock run` | The same |
| Slot | 8 | The holder's lease, on a logarithmic scale, rounded up | The same |
| Slot | 4 | `reading`, `for_reading`, `awaits_readers` and `inherited_clean` | The same |
| Slot | 2 | Spare. So are the first ten above, since [narrow holds](narrow-holds.md) needed none | |
| The office's slot | A state | `waiting` | The bit that a seat's slot uses for it |
| Each stripe | A line | The [quotas](quotas.md) of seats, domains and bytes | `catalogue(47)` |
| Each stripe | 64 words | A word for each [bank](banks.md) of 16 seats | `catalogue(0)` to `(7)` |

Only the round's last commit is released. So drafts of format 6 need no migrations among themselves, but each must refuse the others: whoever changes what is stored changes the header's fingerprint too.
