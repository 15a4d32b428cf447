# pipeline-example-skips-rotated-log

State: fixed.

**Who found it.** A model that tested every interface.

**How it showed.** The example's worker paused for its consumer, and its log was rotated twice meanwhile. It never read the file in between: 21,000 of 22,000 sales arrived, with no notice.

**Cause.** The worker looked at the present file in every round, but remembered only that it differed from its own.

**Fix.** In both languages it keeps each new file open, in a queue, and copies them in order.

**Test.** `test_pipeline_example_skips_rotated_log` fails without the fix in both. My first version had two rotations, and passed without it, since a worker that has caught up moves on to the first new file.

**Cost.** A descriptor for each file that is waiting.

**What the example still cannot do.** It has no state of its own, so it cannot find a file that came and went while it was down or inside one call, or lines that were emptied in place. The manual says so.
