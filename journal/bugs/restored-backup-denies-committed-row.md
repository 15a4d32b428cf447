# restored-backup-denies-committed-row

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** After a return to a backup, `settle` said that a row in the column was not committed.

**Cause.** A restored backup can use a life's number again. The office's word that a dead life's last parcels were never judged has no checksum, so it answered for the earlier life too.

**Fix.** That word is not believed for a token whose position lies before a restore's gap. The column's rows decide instead. Copying the revocations into a backup would not have helped the backups that already exist.

**Test.** `test_restored_backup_denies_committed_row`.

**Cost.** A sender's first token for a column has position 0. In a restored region, if that sender died and rows have since been dropped, its token can give `truncated` where it gave a definite no.
