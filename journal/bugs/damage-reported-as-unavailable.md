# damage-reported-as-unavailable

State: fixed.

Found by a model that checked the operator's promises in the last check. The release gives `corrupt`.

**How it showed.** A growth or truncation that met a damaged entry or head failed with `unavailable`. The message names the damage, but the error is transient, and no retry helps.

**Cause.** This work's rule that only `revoked` and `unavailable` may come from a change that has perhaps taken effect. Damage that is met after the commit is such a case.

**Fix.** A growth checks its own entry while it plans, and so fails with `corrupt` before it has changed anything. Damage that is met later still gives `unavailable`, since `corrupt` would say that the call has not taken effect.
But that error is no longer transient.

**Test.** `test_damage_reported_as_unavailable`.

**Cost.** At most one more round trip for a growth.
