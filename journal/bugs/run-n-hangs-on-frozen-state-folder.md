# run-n-hangs-on-frozen-state-folder

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** Through a server, `fablock run -n` of a held lock returned only when the client's state folder was thawed. A cron job's tries piled up, and each took a seat.

**Cause.** A try that fails notes the holder's heartbeat in the state folder, and did so on the calling thread.

**Fix.** A child writes that note, as one writes the saved positions, and the try waits for it for 250 ms at most.

**Test.** `test_run_n_hangs_on_frozen_state_folder`.

**Cost.** A thread and a child for each failed try. While the folder is frozen, each try leaves that child behind, with no seat and no open file.
