# backup-tears-transaction

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A leader kept its lock and moved a coin between two accounts with `write_all`. A backup succeeded, and once restored had
the coin in both accounts or in neither.

**Cause.** A domain whose lock cannot be had is copied and then compared with the copy. Values were all that was compared, so a change
and its reversal passed: each account was read twice, at moments when it had the coin.

**Fix.** Plain bytes that are copied under no grant have a version: the record's whole line, and the first line of the redo area. Every
hold that writes changes the first. Its tag wraps after 64 transactions of one hold, which rewrite the same payload, but no two redos start
alike. Columns need none, since their heads and tails only grow, so a busy lock with no bytes holds no backup up.

A redo that is committed and unfinished now goes into the copy, with its phase, and the restore applies it with the code that it has for a
crash. It is written as its own decider, because the other domains' outcomes are already in their copies. Whether it is committed is asked
again in the comparison: a follower's lines do not change when its decider commits, and the decider may be the one column that is allowed to move.

Laying the redo over the bytes in the backup was the other option. It would have been a third copy of recovery, truncation included.

**Tests.** `UnlockedBackup.BackupTearsTransaction` moves the coin before each read of an account.

**Cost.** Two more reads for each such domain, twice. With `--no-locks`, any hold of a domain with bytes now spoils a try, even one that only reads.
A leader that commits every millisecond to 4 MiB gets no backup at all, where it used to get a wrong one; that is `leader-blocks-every-backup`.

**What is left.** A long holder's plain `write`s leave no version after the first, so they are still only compared. The manual says so.
