# check-passes-wiped-sources

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** The first page of a small annex was zeroed. `check` passed, and the source opened at 0 beside its 100 rows.

**Cause.** It is that of [restore-loses-sources-with-status-0](restore-loses-sources-with-status-0.md).

**Fix.** `check`, `sources()`, `retention()` and the making of a new source all fail with `corrupt` while the label is missing. A source whose record is intact still opens.

**Test.** `SourceLoss.CheckPassesWipedSources`.

**Cost.** Each of those calls reads two more lines.

After the restore has named the loss, and it has been accepted, the source starts from 0. Its name is gone, so nothing can match it to its rows.
