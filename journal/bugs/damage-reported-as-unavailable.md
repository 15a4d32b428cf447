# damage-reported-as-unavailable

State: open.

Found by a model that checked the operator's promises in the last check. The release gives `corrupt`.

**How it showed.** A growth or truncation that met a damaged entry or head failed with `unavailable`. The message names the damage, but the error is transient, and no retry helps.

**Cause.** This work's rule that only `revoked` and `unavailable` may come from a change that has perhaps taken effect. Damage that is met after the commit is such a case.

**What was tried.** Nothing: it was found in the last minutes. The error could keep its code and stop being transient.

**Test.** `test_damage_reported_as_unavailable`, an expected failure.
