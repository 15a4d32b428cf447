# peek-names-an-owner-that-has-not-written

State: fixed.

Found by the audit's `peeks` check, once in about thirty runs under load.

**How it showed.** Through a word server, a peek gave the bytes that epoch 4265 had left, and said that they were of epoch 4266. The owner of 4265 had been revoked, and that of 4266 had yet to write.

**Cause.** A look that finds its domain grown is made again at the new extent, with the same `Glance`. The first look had noted that the record's owner was revoked. By the second, a repair had granted the domain to a waiter,
but the note stood, so the peek counted the living owner as one that had died. The audit's record does not show the looks, so that this was the cause there is an inference. The test gives the same wrong answer by these steps.

**Fix.** A first look starts from nothing.

**Test.** `Peek.PeekNamesAnOwnerThatHasNotWritten` in `tests/raw/peek_test.cpp`.

**Cost.** A few more stores in each peek, not measured.
