# second-tie-drops-the-first

State: fixed.

Found by a model that tested the core.

**How it showed.** A column that was tied to a leader's guard was tied to a shard's as well. A row landed after the leader had unlocked.

**Cause.** `Column::under` overwrote the tie.

**Fix.** A second tie, to another guard, gives a column through which every call fails with `invalid_argument`. `under` cannot return an
error, so the refusal travels in the tie, as "holds no lock" already did. Keeping both ties was weighed and not built: a job has one
stop token and one life, and no caller had asked for two.

**Test.** `Ties.SecondTieDropsTheFirst`.

**Cost.** A program that tied last term's tied column to this term's guard must tie the plain column.
