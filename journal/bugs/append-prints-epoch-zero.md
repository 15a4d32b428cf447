# append-prints-epoch-zero

State: fixed.

Found by a model that checked a record of clients' requests under load and faults.

**How it showed.** `fablock append --json` was paused past its `-w` while a steward had its row. It settled the row, and printed a receipt with epoch 0.

**Cause.** That of [committed-row-settles-as-lost](committed-row-settles-as-lost.md), at another caller.

**Fix.** The command prints the position, the epoch, the notice and the token that settling has found. An append that leaves its row in a holder's mailbox now carries that hold's notice too.

**Test.** `test_append_prints_epoch_zero`.

**Cost.** None.
