# paused-revoke-writes-into-next-table

State: fixed.

Found by a model that turned the README's limits and the known issues into cases on real processes.

**How it showed.** `fablock revoke` was paused just before its first store to a DAX device, which was then formatted again. When it went on, it revoked a healthy job of the new table.

**Cause.** A tool has no seat, so the format did not wait for it. It had checked the pool's id before the pause, and the new table had the same words, seats and lives as the old.

**Fix.** A device's new table starts its lives above the old one's, as a restore does. The pool's id is checked between reading the word and exchanging it. So a late exchange finds another word, and fails.

**Tests.** `test_paused_revoke_writes_into_next_table`.

**Cost.** After `init --force` on a device, `status` shows a revocation for every seat, and the first peer sweeps them.

**Options.** Seeding the word's check with the pool's id changes the format, and turns the late store into damage. Having the tool hold a latch would let a paused tool block the format after the old table has been retired.

**What is left,** by reading. The tool's request to a keeper is a plain store of one word. In a table with as many seats it does no harm, but in one with fewer it can land in another structure. An old table that is too damaged to open gives no lives to start above.
