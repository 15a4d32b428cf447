# direct-kills-healthy-joiners

State: fixed.

Found by a model, on real processes. [crowds.md](../crowds.md) has the design.

**How it showed.** Of 64 workers that started together on 8 cores, up to 7 were killed.

**Cause.** Some victims' beats were changing their exit watches, and waited for the program's `madvise`. Others were only waiting for a core.

**Fix.** The assistant changes the watches, and a watcher asks the kernel about a neighbour before it takes it for dead.

**What is left.** A beat that gets no core for 350 ms past its lease still costs the life.

**Test.** `Beats.GoOnWhileThreadsStartAndEnd` and `HeldUp.*`.
