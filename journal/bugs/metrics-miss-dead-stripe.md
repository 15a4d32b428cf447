# metrics-miss-dead-stripe

State: fixed.

Found by a model that tested the documented limits.

**How it showed.** With all three mirrors dead, `metrics` failed and printed nothing. The manual's recipe kept the old file, in which all were up.

**Cause.** The mirrors were shown only if one of them answered.

**Fix.** They are shown whenever the region is merely unavailable. `metrics` succeeds, and `status` prints them and still exits with 69.

**Test.** `test_metrics_miss_dead_stripe` in `tests/bugs/test_mirror_clients.py`.

**Cost.** None. A wrong secret still fails, with no series.
