# c-source-skips-refused-row

State: fixed.

Found by a model that tested the clients.

**How it showed.** In C, a row with a null pointer was refused, and the next offset was committed past it.

**Cause.** The C calls converted their arguments before the source had heard of the offset.

**Fix.** They tell the source first. The C layer may use only public headers, so that call is now `SourceHandle::expect()`.

**Test.** `CSource.CSourceSkipsRefusedRow`.

**Cost.** None.
