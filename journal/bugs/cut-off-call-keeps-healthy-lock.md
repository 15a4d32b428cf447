# cut-off-call-keeps-healthy-lock

State: fixed.

**Who found it.** A model that tested the later fixes of lost stripes and old copies.

**How it showed.** A peer that was cut off from stripe 1 created a domain, or called `append_all`, with no timeout. It took the catalogue or a healthy column, waited for the lost stripe, and was never revoked. The release has it too.

**Cause.** `LinkWatch` spares a life that has only a call on the lost stripe if it holds any lock, and counts that call's own.

**Fix.** A lock that a call keeps until a stripe answers makes the life need that stripe. A creation waits for its stripe without the catalogue, and `lock_all` takes nothing while it knows one to be silent. [One silent stripe](../silent-stripes.md) has the options.

**Test.** `test_cut_off_call_keeps_healthy_lock`, `LostStripe.CutOffCallKeepsHealthyLock` and the two tests after it.

**Cost.** Such a peer is revoked after its lease, and loses its other locks.
