# silent-server-unfences-deposed-holder

State: fixed.

**Who found it.** A model that tested the fixes of fencing.

**How it showed.** A server was paused for over 2 s during a guard's append, which ended `unknown`. The thread went on inside its `with`, and was revoked. Its next row, for another column, landed after the next owner had come.

**Cause.** A commit that is cut short unlocks its guards, so that the token can be settled. That also stopped them from fencing their thread.

**Fix.** The emptied guard counts for the caller of that commit or growth until it is unlocked or destroyed, or its block ends. Keeping the lock itself would have broken programs that settle straight after such a failure.
The domain is still free meanwhile, with no revocation, as the manual says. A row that must never follow the next owner needs [a tie](../../docs/leaders.md#tied-columns), which the release closes.

Other callers that shared the guard [are still left out](cut-commit-unfences-other-holders.md).

**Test.** `TwoStripes.SilentServerUnfencesDeposedHolder`.

**Cost.** A program that keeps such a guard has its rows refused after a later revocation, until it lets go of it.
