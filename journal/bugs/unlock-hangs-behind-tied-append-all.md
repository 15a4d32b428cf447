# unlock-hangs-behind-tied-append-all

State: fixed.

Found by a model that tested the core by path, with guards, ties and deadlines. The release does not have it.

**How it showed.** A tied `append_all` with no deadline waited behind a tied submission, for a column whose holder was waiting to lead. The leader's `unlock` never returned.

**Cause.** The call worked out its deadline before it had joined the tie. "Never" is then a wait that nothing can end.

**Fix.** It joins first, as the other tied calls do.

**Test.** `Ties.UnlockHangsBehindTiedAppendAll`.

**Cost.** None.
