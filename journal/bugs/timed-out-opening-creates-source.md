# timed-out-opening-creates-source

State: fixed.

Found by the [table of calls](../table-of-calls.md).

**How it showed.** The server fell silent while a new source was opened. The call gave `timeout`, and the source was listed afterwards.

**Cause.** The doubt began at the write of the opening. A new source exists one round trip earlier.

**Fix.** For a new source it begins there, so the call gives `unavailable`.

**Test.** `EveryCall.SilentServer`, for `Column::source` and `Dataset::source`.

**Cost.** None.
