# flush-fails-for-good-after-ended-threads-loss

State: the price of a fix, with an upgrade step.

Found by a model that tried to break the fixes of fences and trunks.

**How it showed.** A main thread flushed for threads that had ended. After one lost row, every later flush failed.

**Cause.** It makes the same calls as the pool's thread of [pool-threads-flush-confirms-lost-row](pool-threads-flush-confirms-lost-row.md), so only the safe answer can serve both.

**What is left.** Such a program calls `forget_losses` once it has dealt with the loss.
