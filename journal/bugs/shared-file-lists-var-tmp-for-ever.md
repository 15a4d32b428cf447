# shared-file-lists-var-tmp-for-ever

State: fixed.

**Who found it.** A model that tested the fixes of disks and restores.

**How it showed.** With 100,000 unrelated files in `/var/tmp`, each idle peer of a file that its group may write used 16% of a core, where it had used 0.9%.

**Cause.** [The lasting twins](disk-snapshot-passes-for-another-user.md) of other users are found by listing `/var/tmp`. The marks' thread read all marks at each visit, so it listed that folder four times a second.

**Fix.** That thread reads only its own user's lasting twin. The join has heard the others, and whoever has written since has a twin in memory too, which it still reads.

**Test.** `test_shared_file_lists_var_tmp_for_ever` counts the listings over three visits.

**Cost.** None. Joins and closes still list `/var/tmp`, so a crowded one slows them.
