# restore-hides-failed-last-sync

State: fixed.

Found by the model that built [a restore into a new file](../not-landed/resizing.md), when it made each sync fail in turn.

**How it showed.** A restore by path whose last sync failed ended with status 0, and the next peer refused the file.

**Cause.** The last sync is part of closing the file, which notes a failure in the file's stamp and reports nothing.

**Fix.** The restore reads that stamp after the close, and fails. The fix was carried over from [the work that did not land](../not-landed/README.md). Its test there needed `restore --to`, so this one is new.

**Test.** `test_restore_hides_failed_last_sync` fails each sync in turn, and requires that a restore which reports success leaves a usable region.

**Cost.** None.
