# next-snapshot-claims-lost-rows

State: fixed.

Found by a model that tested the clients and connectors.

**How it showed.** A reader took 1,000 rows at a time, each page from the last one's `stop`. After a restore that lost nothing, one page stopped inside the gap, and every later one failed with "lost in a restore".

**Cause.** A snapshot's end was whatever the caller asked for, and a start inside a gap is how a lost row is recognised.

**Fix.** An end inside a gap is moved to the gap's far side. See [row-numbers.md](../row-numbers.md).

**Test.** `test_next_snapshot_claims_lost_rows` in `tests/bugs/test_dataset_rows.py`.

**Cost.** One more search of the blocks for a snapshot that has an end and spans a restore.
