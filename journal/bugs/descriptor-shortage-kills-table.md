# descriptor-shortage-kills-table

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A neighbour died while a program was at its limit of open files. The survivor lost its locks, and its table failed for
good.

**Cause.** Attaching a repair life opens the file's mark, and a revoker on `direct` reads `/proc`. Either failure ended the life, and a
rejoin that met `Errc::system` was the last.

**Fix.** A peer that has joined goes on without that visit, as it already did without its periodic ones. A revoker that cannot look tries
again. A rejoin tells its callers of the error, and keeps trying. Remembering this process's name was dropped: a `/proc` that turned foreign
later would have made the living look dead.

**Test.** `test_descriptor_shortage_kills_table`.

**Cost.** None.
