# trial-restore-accuses-latest-copy

State: fixed. It came with the fixes in [witnesses.md](../witnesses.md), and was never released.

Found by a model that tried to break the fixes of disks, restores and readers.

**How it showed.** One copy of a stopped server's file got a trial restore. The restore of another copy, which had every write, then named a loss and asked for `--accept-loss`.

**Cause.** `FileMarks::mark_of_later_copy` believed any mark with a higher restore number, even that of a copy which no client had used.

**Fix.** The restore of a copy leaves staged marks, as it does by path, unless that place has had a use. They accuse nobody. The next real server there writes ordinary ones.

**Wrong guess.** The plan was for the mark to say whether a client has written since. But a server's log does not tell a restore's writes from a client's.

**Test.** `test_trial_restore_accuses_latest_copy`, which also shows that a copy that has been used still accuses an older one.

**Cost.** None. A trial through a URL still counts as a use.
