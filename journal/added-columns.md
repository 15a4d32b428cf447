# Adding a column to a live dataset

## The problem

A trial of the release as a new user could not add a field. A second dataset needed its own cursors and its own retention. Old rows and old writers had to stay as they were, so nothing could be rewritten.

## Where the new names go

| Option | Why not, or why |
|---|---|
| Beside the schema | Its two copies lie just before the ring of blocks. Making room would move every block |
| In each manifest | A manifest has a fixed two lines, for which the log always keeps room |
| In the blocks that use them | A drop would erase the last one, and an empty dataset has none |
| **In the annex, with a tag in the heads** | Growth, deletion and backups already handle the annex. Every reader fetches the heads, so it notices a new column with no further round trip |

Without the tag, damage to both copies of an entry would look like a column that was never added, and the next packing would drop its values in silence.

## How a block says which columns it has

| Option | Why not, or why |
|---|---|
| A count in its header | The header is a full line. A dataset of nulls needs 26 bits for its rows, which leaves 3 |
| Each column notes the position of its first block | A restore can cut the blocks back below that position, and would have to know of it |
| A second directory at the block's end | It costs a round trip for each batch |
| **The header's checksum is seeded with the added columns that it has** | No block changes its format. A reader tries each number of columns, from the most. A wrong schema gives `corrupt`, and never a wrong value |

The price is one short hash for each column that was added after a block was written.

A loose row names each added value by its column's id. So a writer needs no lock and no look at the schema, and stewards need not know of any of it. Only whoever packs must know every column, and it compares the tag under the lock.

## Frames

Views and dictionaries are copied into the plain layout before they are checked, so one set of checks serves all three. A timestamp in any zone is accepted for a column with a zone. Accepting only the other names of UTC would have refused DuckDB on any machine that is not set to it.

`snapshot(start=0)` still fails after a drop. A consumer whose saved cursor is 0 has missed those rows, and starting it at the first kept row would hide that. The manual now says so.

## Counting refused rows

A line that several seats add to would lose counts, and could fall. So each seat has its own for each column, behind the annex, and a 128-bit filter in its counts says which a reader must fetch. With no refusals, `metrics` reads none of them.

## What a tester found

| Find | Cause |
|---|---|
| Once a directory needed one more line, every older block read as `corrupt` | One place still took the header's size from the schema. The tests had added four columns, which fit in the same line |
| An evenly spaced pandas index with a name was stored as nulls | pandas exports it only as metadata, and a nullable column may now be left out. A frame's is now made a column, and a table that was made from one is refused |
| A named tuple's field went to the column in its place, through a handle that had not heard of the added one | The schema was read again only for a longer row |
