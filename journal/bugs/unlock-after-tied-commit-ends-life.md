# unlock-after-tied-commit-ends-life

State: fixed.

Found by a model that tested the servers.

**How it showed.** A leader had the receipt of its one tied `append_all`. It unlocked later, while the server was away for 3 s, and its life ended.

**Cause.** Every grant of a tied call was noted for the unlock to outlast, and only the unlock ever struck one out, by asking the server.

**Fix.** A call whose outcome is known strikes out its grants as it returns, with any earlier ones of those columns. A tied truncation that fails
after taking its locks still leaves the unlock to ask.

**Test.** `TwoStripes.UnlockAfterTiedCommitEndsLife`.

**Cost.** None.
