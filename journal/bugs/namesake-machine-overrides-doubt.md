# namesake-machine-overrides-doubt

State: fixed.

Found by a model that tested [the rule](../proving-that-a-job-ended.md) without having written it.

**How it showed.** A machine with the same host name and `/etc/machine-id` took a lock that was held up, while the job still ran.

**Cause.** Another boot under the same name was taken for a reboot.

**Fix.** Another boot proves nothing.

**Test.** `test_namesake_machine_overrides_doubt`.
