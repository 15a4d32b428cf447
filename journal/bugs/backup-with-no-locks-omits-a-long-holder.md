# backup-with-no-locks-omits-a-long-holder

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** `backup --no-locks` did not name a domain that a `fablock run` had held for 3 s. With locks it did. The copy was right.

**Cause.** It went by the records, and a holder changes its record only when it writes.

**Fix.** The command also reads the seats' slots before and after the copy, and names each domain that had the same hold both times.

**Test.** `test_backup_with_no_locks_omits_a_long_holder`.

**Cost.** One more reading of the catalogue and the lock table, or two if anything is held.

**What failed.** The first fix read its batches on four threads, which all added to one set with no lock. Above 1,024 domains that could corrupt the command's heap. `cli.test_sizes` caught it under the thread sanitizer. The batches now go in turn, on the thread that has the deadline.
