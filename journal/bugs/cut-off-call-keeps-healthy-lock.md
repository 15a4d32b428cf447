# cut-off-call-keeps-healthy-lock

State: open.

**Who found it.** A model that tested the later fixes of lost stripes and old copies.

**How it showed.** A peer that was cut off from stripe 1 created a domain, or called `append_all`, with no timeout. It took the catalogue or a healthy column, waited for the lost stripe, and was never revoked. The release has it too.

**Cause.** `LinkWatch` spares a life that has only a call on the lost stripe if it holds any lock, and counts that call's own.

**Test.** `test_cut_off_call_keeps_healthy_lock`, an expected failure. It was found too late in its stage for a fix to be tested, and none was tried.
