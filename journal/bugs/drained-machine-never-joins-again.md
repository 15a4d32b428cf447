# drained-machine-never-joins-again

State: fixed, by saying so. It lost nothing.

Found by a model in [the check of stage 3](../check-of-stage-3.md).

**How it showed.** A machine that had been drained was started with `serve FILE --join URL --listen D`, and still had its file. It printed "serving FILE at URL" and nothing else. `status` never listed it, and `rebalance` said "The plan has 0 moves" and "The cluster is balanced".

**To reproduce it.** Run the example in `docs/growing.md` as far as its `rebalance`. Drain the fourth machine, stop it, and start it with the same command. Then run `status` and `rebalance`.

**Cause.** A joiner adds itself to the list only where `src/server/machine/first_file.cpp` makes its roster, and a drained file has one already. That may be meant, so that a unit which restarts does not undo a drain. But the server does not say that it is drained. The manual says to join "with no file", and also to restart a machine with its first command.

**Way round.** Stop it, delete its file, and start it again. It is then listed, and gets its share.

**Fix.** A machine that is off the list and holds no mirror now says that it has been drained, and gives that way back. It does so when it hears of the drain, and at each start. The manual says it too.

We weighed letting `--join` join again with the old file. But that is the command of the machine's unit, so a reboot would undo a drain, and the next `drain` or `rebalance` would fill a machine that is about to be taken away. Refusing to start would leave its old mirrors unerased.

**Test.** `test_a_drained_machine_says_so_at_each_start_and_joins_again_as_it_advises`, for a machine that is up during the drain and one that is down.
