# A paused waiter still stalls the domain that it is handed

## The problem

A grant to a waiter that is paused, or dead and not yet noticed, stops the domain until the waiter is revoked: up to 50 ms.
On the hottest domain, every peer is queued behind it within a few milliseconds.

## What is done

- A releaser skips a waiter that it knows to be revoked. After a long hold it asks the control plane first.
- A peer on the same host reports an exit at once, so a killed waiter with a neighbour is revoked in well under a beat.
- A waiter asks the control plane itself at each check, and does not wait for its roster.

## Taking a grant back

That needs proof that the heir has not entered, and a paused heir that has read the record looks exactly like one that has
not. We first rejected it by arithmetic, which put the highest rate at 2.1 M/s. Later we built it, as `TB` in
`bench/alternatives/aims.patch`:

- An heir writes "accepted" in its slot, and then reads a new line, which holds the last epoch taken back.
- A repairer that has found itself alone writes that line, and then reads the heir's slot again. If it has not accepted,
  the domain goes to the next waiter, and is not dirty.

The claim could not serve as that line, since a late claimer may overwrite a repairer's mark.

Waits are from the simulator, as the range over three seeds, before waiters [listened for their heirs](aims.md).

| | As it is | Every heir accepts | Only one that has waited 200 µs |
|---|---|---|---|
| p99, a waiter paused each second | 37–41 ms | 10.8–11.1 µs | 39–41 ms |
| p99.9, the same | 49–52 ms | 28–52 ms | 49–53 ms |
| p99, one fault a second of the usual mix | 14 µs–26 ms | 31 µs–15 ms | |
| p99.9, the same | 33–50 ms | 45–48 ms | |
| p99, headline load (µs) | 9.6 | 10.0–10.1 | 9.5–9.7 |
| p99, Zipf 1.2 (µs) | 11.8–12.0 | 14.6–14.8 | 11.8–12.0 |
| Highest rate (M/s) | 3.00–3.05 | 2.01–2.05 | 3.00 |
| Most grants that passed a waiter paused for 20 ms (one seed) | 63 | 877 | |

It works, and the arithmetic was right: it misses the targets for Zipf 1.2 and for the highest rate. The free variant does
nothing, because a waiter is nearly always granted within microseconds. The p99.9 hardly moves even at best, since an 80 ms
pause delays the paused peer's own 500 requests, which are more than a thousandth of that second's. With the usual mix, the
faults that strike holders set the tail as before.

## Why no way can be safe

The checker failed those runs, and one of the usual mix too: "a waiter was passed 73 times". That is no flaw of this
design. Until it is revoked, a dead waiter cannot be told from a live one that is paused, and the fifth promise lets
only N grants pass a live one. On the hottest domain N grants take 1.5 ms. After them the domain must stand still until
the waiter either takes its turn or is revoked.

So the choice is between the promise and an earlier revocation. A shorter `dead_after` is that, and is safe at any value: a
wrong revocation costs a life, not an answer. It also shortens the stalls behind holders, which nothing here could.
