# returning-unlock-refuses-rows

State: open.

Found by a model that [recorded format 4 under faults](../checks-of-format-4.md).

**How it showed.** A peer was revoked while an unlock was returning. Other threads' rows ended with `revoked`, though that unlock succeeded.

**Cause.** By reading, `Access::end()` closes the guard only after its release has returned. A row that meets the revocation between the two is still bound to the guard.

**A fix to try.** Let such a row wait for the outcome of an unlock that has begun.

**Test.** `test_returning_unlock_refuses_rows`, an expected failure. A signal stalls the unlocking thread at a random step, and about one try in 25 shows the bug.

**What failed.** In the simulator the peer was revoked before each step of the unlock, on memory and through servers, and at twelve moments of its round trips. The row always fared as the unlock did. The gap seems to have no step at which the simulator can stop a thread, so a steady test needs a `mark()` there.
