# refilled-mirror-outgrows-its-memory

State: fixed.

Found by a model that replaced a mirror's disk under a stripe of 1.5 GB.

**How it shows.** The new mirror went above the 1 GiB that the manual allows it. On a slow disk its copy could start again for ever.

**Cause.** It took pages until it had twice a follower's allowance of changed ones, and then took nothing until a checkpoint of 512 MiB had ended. Meanwhile the leader's tail of 256 MiB could pass it by.

**Fix.** A mirror that is being filled keeps a follower's rule: it applies no entry while its memory is full. Copied pages get 64 MiB of each checkpoint. Those beyond that are left out of the count that it acknowledges.
The leader's window is 4 MiB for pages and 32 MiB for entries, so that stops the pages alone, and no message had to change. The last checkpoints are short too, so few entries pile up behind them.

With 40 MB/s of rows, the peak is now 492 MiB, and 749 MiB once another mirror's absence has filled the tail.

A smaller limit on all changed pages was weighed. It would have held entries back sooner, which is the other half of the bug.

**Test.** `SlowRefill.*`, which stalls the simulated disk. No real disk was throttled.
