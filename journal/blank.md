# Zeros in a new domain

## The problem

`Guard::read` on a new domain showed whatever its space held: a deleted domain's bytes, or the garbage of real memory.
On a fresh file it showed zeros, so a program that kept a counter at offset 0 passed its tests and went wrong after the
first `rm`. The manual had a warning, which is no fix. A domain can be a terabyte of holes, creation runs under the
catalogue's lock, and columns need no zeros at all.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Write zeros at creation | Fills a sparse file, and the shim alone charges 8 ms for a default domain |
| Read, and zero only what is not zero | As slow, and on tmpfs a read allocates the page |
| Punch a hole | A revocation cannot fence a system call. A paused creator could wipe a later domain's data |
| Scrub at deletion | A crash halfway leaves a live domain half erased, and fresh DAX memory is still garbage |
| A bit for each page | Needs room that the format does not have |
| **One count of the blank lines at the end** | Chosen. Creation writes the same lines as before |

The count alone would still fill a file: one write at the far end must clear all that it skips. So the writer asks the
pool which stretches are not holes (`SEEK_DATA`), and zeroes those through its own fabric. The question is only a hint
about the past, so it needs no fence.

A word of zeros, as in regions written before the count, means "read what is there".
It has a checksum, since a flipped bit would otherwise hide data and let the next write erase it.

## Rows and plain bytes in one domain

The manual also warned against mixing the two, and nothing stopped it: `fablock append` with a wrong name wrote its row
over a domain's plain data. The count now tells that a domain has plain data, and the tail that it has rows, so each
refuses the other. Reading the count before a column's first row would have added a round trip to every cold append. It is
read when the domain is opened, and trusted if the grant has the very next epoch.

## What it costs

Reads and writes below the blank part cost nothing more, because a life remembers the lowest place where it can start.
Others read one more line, and a write also writes it. Clearing ahead by an eighth keeps a run of small writes from
paying that each time.

## What testing showed

The simulator's witness took whatever it first found in a domain as the truth. It now expects zeros, so every search
checks this under its faults. The full-disk test read an untouched page to provoke `no_space`, and such a read no
longer touches the file; the test now runs once as it is, and once after a write at the domain's end.

A review then found four faults by reading, and each was shown by a failing test before it was mended.

- After Ctrl-C, a write into the blank part over TCP never returned, and kept its lock. An interrupt ends every bounded
  wait at once, so the question about holes was never answered, and it was asked again for ever. The interrupt is now
  held off during that question.
- A draft of a first row, a plain write and the draft's commit all succeeded. The row was overwritten, and the plain data
  past it read as zeros. The commit now checks again.
- A restore that emptied a domain wrote zeros over its count, which means "nothing is blank", so a deleted domain's bytes
  showed. It now writes "all blank", unless the record is unreadable: then the bytes may be the domain's own.
- A deletion left the stamp that the index's next domain would get, and so did skipping an index. A restore then took an
  old stripe's lines for the new domain's. A vacant index now has a stamp half a circle away.

One gap is left. A column whose first row was committed through another column's promise has a tail of 0 until it is
repaired, and until then `Guard::write` is not refused. The table cannot see promises, which belong to the layer above.
