# overtaken-follower-misses-last-rows

State: fixed. One of this round's fixes brought it.

**Who found it.** A model that tested every interface.

**How it showed.** A dataset's follower got `truncated` twice running. It then said that there was no news, though a committed row was waiting, until somebody wrote again.

**Cause.** A follower that is overtaken twice reads ahead, and keeps that snapshot until its next call. The watch took any snapshot for all the rows that there were. So it counted the domain as settled for a record that was newer than the snapshot.

**Fix.** Only a snapshot that was read after the record settles the domain. A column's rows never settled it, so columns did not have this bug.

**Test.** `test_overtaken_follower_misses_last_rows`.

**Cost.** One more look after such a snapshot.
