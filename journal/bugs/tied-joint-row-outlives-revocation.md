# tied-joint-row-outlives-revocation

State: fixed.

Found by a model that tested the core by path, with guards, ties and deadlines. The release has it too.

**How it showed.** A deposed leader's tied `submit_all` went on waiting for a held column, and kept its other column meanwhile. The leader's `flush` hung.

**Cause.** The row's task asked whether the row may land in this life only once it had the locks.

**Fix.** It asks before as well.

**Test.** `Ties.TiedJointRowOutlivesRevocation`.

**Cost.** None.
