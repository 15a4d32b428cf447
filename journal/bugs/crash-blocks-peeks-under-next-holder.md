# crash-blocks-peeks-under-next-holder

State: fixed.

Found by a model that tested the core.

**How it showed.** A writer died, and a standby got its domain and wrote nothing. Every peek timed out until the standby unlocked.

**Cause.** The record kept the dead writer's phase, which only a release ended.

**Fix.** The heir ends the phase *writing* as it enters.

A death inside a transaction leaves the phase *redo* instead. Finishing that inside `lock()` could fail on a full disk or wait for the catalogue, so the reader deals with it. A redo whose epoch is below
the record's is inherited, and an heir changes nothing before it has finished that, so the reader lays it over its copy as it would for a free domain.

We had dropped that idea because the heir may delete the domain and leave the record as it is. But a deletion lands in the catalogue before it erases anything. So the reader looks again after the bytes, and needs the domain
to exist and the same redo to stand. That also catches an heir whose own later transaction has a record that looks the same: `spec/raw.pml` fails without it.

The same mistake was one step further on. An heir that only read finished the redo, and went into the phase *writing* for the rest of its hold. It now ends in no phase.

**Test.** `test_crash_blocks_peeks_under_next_holder`, `BlockedPeek.CrashInATransactionBlocksPeeksUnderNextHolder` and the rest of that suite.

**Cost.** One write after a crash. On a dirty domain, a try that meets a live transaction reads its redo before it gives up.
