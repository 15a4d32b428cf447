# garbled-first-sector-keeps-mirror-down

State: fixed.

**Found by** a model that tested mirrors that move or are damaged.

**How it showed.** A mirror whose first sector was garbage exited with 65, and called its own file foreign. Moving the file away gets round it.

**Cause.** A mirror spares a file with no label on purpose, since its path may be a slip. It does not ask the marks beside the file whether that is its own.

**Fix.** A file that does not begin as a label does counts as damaged if a server's mark lies beside it. It is kept as `FILE.damaged`, and the mirror is filled. A file of a newer format is still refused.

**Test.** `test_garbled_first_sector_keeps_mirror_down` in `tests/bugs/test_cluster_command.py`.

**Cost.** A foreign file that is put in the very place of a mirror's is renamed.
