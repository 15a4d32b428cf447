# truncations-hang-distant-reader

State: fixed.

**Who found it.** A model that tested the clients.

**How it showed.** The manual's compactor truncated a column every few milliseconds. For a reader 20 ms from the server, `bounds`, `read` and `cat` never returned, whatever their timeouts.

**Cause.** The reader wants the head and the tail of one moment. It read the head, the tail and the head again, a round trip or more each, until the head had stood still throughout. It never did.

**Fix.** When a look fails, the next one fetches the head's lines, the record and the head's lines again in one round trip (`RingCopy`). The head then has to stand still only while the server carries out three reads. The usual decoders run over
the copy, through a `Fabric` that answers from it. Nothing rests on the server carrying them out as one: the two copies are compared. A look that succeeds at once costs what it did.

| Option | Why not |
|---|---|
| Clamp the later head to the tail, since both only grow | A transaction that replaces a column's rows would be seen half done, as an empty column |
| Keep the earlier head | The same, with both the old rows and the new |
| Check the deadline | It turns the hang into a timeout, and the reader still never gets an answer |
| Take the lock, as a peek does | A reader with no seat cannot, and these calls promise never to delay a writer |

**What is left.** The copy is of no use while a promise or a transaction is in sight, since judging one takes further reads. A column that gets rows from `append_all` and is also truncated, both faster than the reader's round trip,
can still keep it trying. That is from reading; it has not been seen.

**Cost.** One more round trip for a look that fails.

**Tests.** `test_truncations_hang_distant_reader` and `test_a_distant_reader_never_sees_half_of_a_transaction`. Both hang without the fix.
