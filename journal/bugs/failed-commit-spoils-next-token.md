# failed-commit-spoils-next-token

State: fixed.

Found by a model that tested the lock and the stewards.

**How it showed.** A peer was revoked in a commit that never landed. Its next append went to a steward and ended as `unknown`, and was committed. After a restore that lost nothing, `settle` said that
it was not, or failed with `corrupt`.

**Cause.** That of [library-doubles-submitted-row](library-doubles-submitted-row.md). The restore wipes the verdicts, so `settle` searched the column from the tail of the failed commit.

**Fix.** The same. A token that an earlier release gave out still has the wrong position. If that lies inside a row, the search now starts at the head.

**Test.** `test_failed_commit_spoils_next_token`.

**Cost.** None.
