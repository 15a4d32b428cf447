# Explaining a slow p99

## The problem

In a trial, one server was paused for 100 ms every 1.5 s, and later a client held a column as often. Both raised the one histogram that there was, and the same counter of bounces. The servers logged nothing.

## Where the times come from

| Option | Why not |
|---|---|
| Senders count by stripe and phase, in the region | They alone know `queued` and `answered`. But a seat's counts have 192 bytes, which are full, and 12 stripes of five phases would be 4 KiB that each of 256 peers logs again and again |
| The steward tells its server over their socket | It works while stripe 0 is out. But `top` needs the same figures from afar, so there would be two ways |
| **The steward writes histograms beside its load line, and the server reads them as any client does** | Chosen. It is 256 volatile bytes, at most 50 times a second, in a packet that leaves anyway |

So the servers have the phases `judged` and `committed`, from the benchmark's clocks. They count parcels and passes, and not rows. `queued`, `sent` and `answered` are in no metric by themselves.
A steward's counts start again in each term, and a term ends a second after its last row. So a thread of the server looks twice a second, and adds them up. A scrape reads only that thread's sums, and so is answered during an outage.

The disk's times are taken in the three calls that wait for it. Replication is timed from the log's append until the entry is applied. A pause lengthens both, so each stripe also times a timer of its own, and the log names only the first of the three that is slow.

## Locks

A peer's finished waits for locks have no room in its counts either. What explains a row's p99 is how long a column was kept from its steward, so that is what is timed. A take that meets nobody is left out, since at a cold start there are thousands.

The steward does not know who has a column that was taken without a grant. So the server watches that column for up to 2 s before it logs, and names a peer that it sees twice in one hold. A client that hogs only once is not named, but its column is.

## The HTTP library

| Library | Verdict |
|---|---|
| cpp-httplib, libmicrohttpd | Debian builds them as shared libraries, which bring others. Every `fablock run` would load them, and the package would depend on them |
| Boost.Beast, with its own sockets | Tried. It needs Boost's Asio, which declares the same global names as the standalone Asio, so the two do not compile together |
| **Beast's parser and serializer, on the standalone Asio** | Chosen. It is only headers, from a package that the build had already |

## Cost

A steward searches 13 bounds for each parcel and each pass, and compares one number for each run. With `--metrics`, a server also takes a free mutex for each entry and each sync, and each stripe wakes 50 times a second.
None of that is for each row. It was not timed, since the machine was too crowded to show a difference of that size.

## Not done

The rules and the dashboard were checked only for the names of their metrics, and not by Prometheus or Grafana.

## `keep`

The library's `keep` replaces both limits. The command leaves one that is not named, since `--age 30d` would otherwise remove a limit of bytes, and the column would later fill up. An age needs a unit, since `--age 30` could mean days to its user and drop nearly every row.
