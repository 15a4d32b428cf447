# ninth-restore-loses-idle-cursor

State: fixed.

**Who found it.** A model that tested backups, `check` and the moves of mirrors.

**How it showed.** A backup was restored as a trial, and then the region itself, with no loss. From the ninth such round on, a reader that had read every row of an idle column was told to read again from the start.

**Cause.** The region keeps eight stretches of positions that belong to other copies. A ninth joined the latest, and so swallowed this copy's own last jump, where present cursors lie.

**Fix.** The two oldest stretches are joined. That is written first, and the new stretch then takes the word that has become free, so a restore that is cut short still forgets nothing.

**Test.** `test_ninth_restore_loses_idle_cursor`.

**Cost.** None.

**What is left.** A cursor that has not been used for eight such rounds can still get `truncated` for nothing. A line cannot tell apart any number of stretches, and the other choice would let a cursor pass lost rows.

**The attempt to break it.** No cursor skipped a row in 34,000 checks over 299 restores.
