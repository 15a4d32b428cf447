# reconnecting-restore-is-refused-by-itself

State: fixed.

**Who found it.** A full run of the tests, in which `test_upgraded_place_forgets_its_restore` failed once. A model that tested the fixes of fences and `run` had met it once too, and had left it as a lead.

**How it showed.** `fablock restore` of a URL exited with 77 and "the region has been restored or formatted since". With the server stopped for 0.1 to 0.45 s at random, that was 6 restores of 298, and none of 297 after the fix.

**Cause.** A client whose server falls silent connects again, and repeats its request. The new connection was known by the restore's number at its arrival. If the first `begin_restore` was then carried out, the server took the same client for an outdated one.

**Fix.** The leader remembers whose stream began the latest restore, and lets that client repeat it. A restore's connection also gets its number when it is welcomed, and not when it arrives.

**Test.** `ARestore.ThatReconnectsIsRefusedByItsOwnBeginning` shows the first half. The second is from reading, and has no test of its own.
`ARestore.AfterKilledOneIsRefused` gave two rival restores one stream, which real programs draw at random. Each now has its own, and the second must still be refused.

**Cost.** None.

**Wrong guesses.** The first fix let anybody repeat the present number, so two restores that had chosen one number would both have gone on. Stalls of 0.1 to 0.2 s, at most 12 ms apart, showed nothing in 88 restores of the old code, and nearly made me drop the diagnosis.
