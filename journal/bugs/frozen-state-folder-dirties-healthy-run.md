# frozen-state-folder-dirties-healthy-run

State: open.

**Who found it.** A model that tested the fixes of fences and `run`.

**How it showed.** The state folder was frozen, and the command of a `fablock run` appended a row through a server, and succeeded. `run` said that it had killed what the command left running, kept the lock until the thaw, and left it dirty.

**Cause.** By reading, the command's child that saves its position is in a write that nothing can interrupt. The keeper adopts it, and takes it for a part of the job.

**A fix to try.** Nothing was built. `run` would have to know such a child from the job's own work, in a way that the job cannot get by accident. [A killed keeper's child](frozen-state-folder-keeps-dead-holders-lock.md) needs the same.

**Test.** `test_frozen_state_folder_dirties_healthy_run`, an expected failure.
