# respawning-command-outruns-freeze

State: fixed.

Found by the model that fixed the search for jobs, when `test_respawning_command_is_frozen_while_the_lock_is_in_doubt` failed in 3 runs of 20 on a crowded machine.

**How it showed.** A script that starts itself again and exits went on writing after `run` had said that it was frozen.

**Cause.** Each round of the freeze went through all the keeper's children, the oldest first. Every step that got away left a zombie there. Once a pass took longer than a step lives, no later one could catch up: two runs of 40 used all
100 rounds, and ended with 8,000 and 14,000 zombies.

**Fix.** A round first stops the children that it has not met, the newest first, and looks again at once until there are none. In 80 runs none took more than three rounds.

**Test.** `test_respawning_command_outruns_freeze` gives the keeper 500 children to begin with, and failed before.

**Cost.** One more listing of children in each round.
