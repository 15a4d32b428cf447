# The annex

Retention and sources each need some lines for a column that outlive its rows: limits, times, holds and offsets. The format is in [catalogue-format.md](../docs/catalogue-format.md#the-annex).

Only the last option was built.

| Where | Why not |
|---|---|
| A hidden companion domain | It uses an index, so 4,096 columns would need 8,192 |
| The redo area | A late write that took no lock could land on a plain domain's redo |
| The end of the column's own extent | The ring's size changes, so the column must be copied |
| An extent of its own | The allocator, deletion and restore must all know of it, and it cannot be had in a full pool |
| **A fixed, sparse place for each index, behind the offices** | Chosen. Nothing is allocated, and growth does not move it |

It costs addresses, though no memory until it is used: the default size of a domain fell by 6%. In a small region the later indices get less, or none.

A bit in the head's line says that a column has an annex. An opening reads that line anyway, so a column without one reads nothing more.
The annex also has a label that names the domain, from which a damaged head's bit is recovered. The first restore lost the bit when the offices' line was damaged too.
