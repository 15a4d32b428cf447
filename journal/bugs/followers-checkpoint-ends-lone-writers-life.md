# followers-checkpoint-ends-lone-writers-life

State: fixed, by reading.

Found by a model that tested the last fixes.

**How it showed.** Three mirrors had long had 70 MiB free. One writer appended rows of 5 MiB until it was refused, and its life ended in 2 of 83 such fills. On a lone server of one stripe it ended in none of 86, and with two stripes in one file in 13 of 82.

**Cause.** By reading: a checkpoint counts its pages twice while it runs. A write [waits for the leader's own](refused-append-all-ends-lone-writers-life.md), but the room that the followers report shrinks in the same way, and nothing waits for theirs. So does the room that another stripe of the file leaves.

**Fix.** A follower that is short of room says whether it has a checkpoint under way, and a write that lacks room waits for that. Stripes of one file tell each other only their debts, so there such a write waits for up to 1 s.

My first version gave that second to every write. Three tests of prompt refusals failed, so it is now only for a stripe that has a neighbour in its file.

**Test.** `test_followers_checkpoint_ends_lone_writers_life`. It meets the bug only by luck, so its passing proves little, and the 83 fills were not repeated. The wait for another stripe has no test.

**Cost.** One more word in an acknowledgement, which earlier releases pass over. With several stripes in a file, a true refusal comes 1 s later.
