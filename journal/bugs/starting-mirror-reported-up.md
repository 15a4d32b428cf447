# starting-mirror-reported-up

State: fixed.

Found by a model that tested the operator's tools, as a lead. It was shown later.

**How it showed.** A mirror restarted while another was away. It stayed in `starting` and took no part, but `fablock_mirror_up`, the one alert that the manual gives, was 1 for it.

**Cause.** Any answer but `stopped` counted.

**Fix.** `starting` does not count either. A scene with only that mirror stuck was not found: one that was given wrong addresses for the others still became a follower.

**Test.** `test_starting_mirror_reported_up`, which failed before.

**Cost.** The series stays 0 a moment longer at each restart.
