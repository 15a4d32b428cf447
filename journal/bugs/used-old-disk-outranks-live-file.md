# used-old-disk-outranks-live-file

State: fixed.

**Who found it.** A model that tested the later fixes of lost stripes and old copies.

**How it showed.** A server was moved, and took a row. The old folder was served elsewhere, where one idle peer stayed for 3 s. Put back, it was served without that row. The release has it too.

**Cause.** That of [inspected-old-copy-outcounts-live-file](inspected-old-copy-outcounts-live-file.md): copies that have diverged are ranked by their counts, which heartbeats raise. The path's mark does not say which file it counted.

**Fix and cost.** As there.

**Test.** `test_used_old_disk_outranks_live_file`. It now raises the old copy's count by 20 grants, where it had waited 3 s for heartbeats.
