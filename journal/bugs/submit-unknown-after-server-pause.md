# submit-unknown-after-server-pause

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Peers were revoked, and their server paused for 2.6 s while they settled their rows. The rows ended `unknown`, with `unavailable`.

**Cause.** Settling went on after `revoked` and `timeout`, and took any other error for final. A visit, the check for room, and a row for several columns each had such a list of their own, and would have refused rows too.

**Fix.** One function, `passes`, says which errors are waited out. A blocking `append` still fails with `unavailable`, since its caller is there to decide.

**Test.** `Doubts.SubmitUnknownAfterServerPause`, with the pause at every step of a commit and of its settling.

**Cost.** Submissions to a server that never returns wait until the table is closed.
