# format-spares-older-releases-command

State: partly fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** A region of format 4 had a paused `fablock run` of release 0.4. This release's `init --force` left its command running, and the next `run` started beside it, in 10 tries of 10.

**Cause.** The format retires the old table's seats, and then looked for jobs through the preview of a migration. That preview fails on a retired seat, or beside an old peer that beats, and a table that cannot be read names no jobs.

**Fix.** Jobs are read from the seats as they are, since no migration changes an occupant. The same goes for the question whether the tool itself is under one of them.

**The same kind.** A flipped bit in the region's header also hid every job from a restore, which mended the header only afterwards. A restore now looks again once it has rewritten the table.

**Tests.** `Suspects.FormatSparesOlderReleasesCommand` and `test_restore_of_damaged_header_spares_command`. The finder's script, with a real 0.4, passes too.

**Cost.** None.

**What is left.** By reading, `init --force` still finds no jobs behind a damaged header, and nothing finds a job whose own occupant's line is damaged.
