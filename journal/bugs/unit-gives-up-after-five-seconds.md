# unit-gives-up-after-five-seconds

State: fixed.

Found by a model that tested the operator's tools, under a real systemd in an emulated machine.

**How it showed.** The disk was full for a few seconds as the server started. systemd said "Start request repeated too quickly", and the server stayed down once there was room.

**Cause.** The unit restarts after a second, and systemd's default allows five starts in ten.

**Fix.** `StartLimitIntervalSec=0`. Failures that cannot pass already have exit statuses that prevent a restart.

**Test.** `test_unit_gives_up_after_five_seconds` reads the unit, since the suite has no running systemd.

**Cost.** A server that can never start logs a line a second.
