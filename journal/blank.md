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
longer touches the file; the test first writes at the domain's end.
