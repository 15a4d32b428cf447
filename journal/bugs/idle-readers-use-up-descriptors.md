# idle-readers-use-up-descriptors

State: fixed.

Found by a model that tested the servers.

**How it showed.** Under a hard limit of 256 files, 150 idle readers shut out every new peer and operator.

**Cause.** Readers made way only at `--max-connections`.

**Fix.** They also do when `accept` has no descriptor, four at a time, since the look at a newcomer's user needs some too. Lowering `--max-connections` to fit the limit would have to guess how the stripes of one process share it.

**Test.** `test_idle_readers_use_up_descriptors` in `tests/bugs/test_strangers_files.py`.

**Cost.** None.
