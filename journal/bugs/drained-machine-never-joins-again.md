# drained-machine-never-joins-again

State: open, with no test. It loses nothing.

Found by a model in [the check of stage 3](../check-of-stage-3.md).

**How it showed.** A machine that had been drained was started with `serve FILE --join URL --listen D`, and still had its file. It printed "serving FILE at URL" and nothing else. `status` never listed it, and `rebalance` said "The plan has 0 moves" and "The cluster is balanced".

**To reproduce it.** Run the example in `docs/growing.md` as far as its `rebalance`. Drain the fourth machine, stop it, and start it with the same command. Then run `status` and `rebalance`.

**Cause, from reading the code.** A joiner adds itself to the list only where `src/server/machine/first_file.cpp` makes its roster, and a drained file has one already. That may be meant, so that a unit which restarts does not undo a drain. But the server does not say that it is drained. The manual says to join "with no file", and also to restart a machine with its first command.

**Way round.** Stop it, delete its file, and start it again. It is then listed, and gets its share.

**What would mend it.** A line at the start which says that this machine has been drained, and that it joins again without its file.
