# python-exit-with-daemon-thread-leaves-file-open

State: open.

Found by a model that tested the fixes of old copies.

**How it showed.** A Python program ended normally while a daemon thread still had its table. After the disk had been unmounted cleanly and mounted again, the file was refused until a restore.

**Cause.** A file is [declared closed](../closing.md) only when its last handle goes. The refusal after an unmount came with the fix of [half-written-back-disk-repeats-epochs](half-written-back-disk-repeats-epochs.md), and that was the worse bug.

**Not fixed.** An exit handler could declare it closed only after ending the life, since other threads may still write. That changes what those threads see during an exit, and was not tried. Closing the table avoids it, and so does any later peer that closes.

**Test.** `test_python_exit_with_daemon_thread_leaves_file_open` is an expected failure.
