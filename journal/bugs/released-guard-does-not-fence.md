# released-guard-does-not-fence

State: fixed.

**Who found it.** A tester, a model.

**How it showed.** A word server paused for 3 s during a leader's commit or unlock. The domain went to another leader with no revocation, and the old one's rows went on landing.

**Cause.** The fence asked only whether the guard's life had ended.

**Fix.** It also asks whether a guard that binds the change is lost (F4 in `src/table/fence.hpp`), by the check that a second table's guard already had. Ending the life instead would have been simpler, but would cost the peer its other locks for one slow commit.
A lost guard's last mark is now skipped, or a later change that had the same mark would be refused for it.

**Tests.** The first three of `tests/bugs/test_fence_moments.py`.
