# followers-checkpoint-ends-lone-writers-life

State: open.

Found by a model that tested the last fixes.

**How it showed.** Three mirrors had long had 70 MiB free. One writer appended rows of 5 MiB until it was refused, and its life ended in 2 of 83 such fills. On a lone server of one stripe it ended in none of 86, and with two stripes in one file in 13 of 82.

**Cause.** By reading: a checkpoint counts its pages twice while it runs. A write [waits for the leader's own](refused-append-all-ends-lone-writers-life.md), but the room that the followers report shrinks in the same way, and nothing waits for theirs. So does the room that another stripe of the file leaves.

**What was tried.** Nothing: it was found after the last check had begun.

**Test.** `test_followers_checkpoint_ends_lone_writers_life`, an expected failure that rests on luck.
