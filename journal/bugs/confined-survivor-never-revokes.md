# confined-survivor-never-revokes

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** A holder in a container died in a write. A survivor that was not allowed on its processor never completed the revocation.

**Cause.** The processor's slot still showed the life, `/proc` did not show the thread, and a visit was the only other proof.

**Fix.** A seat in which nobody is present has no writer: see [presence.md](../presence.md). A slot that shows a life whose revocation is
complete is now passed over, or it would have held up the seat's later lives too.

**Test.** `test_confined_survivor_never_revokes`.

**Cost.** A holder that is only paused in another namespace is still present, and behind the shim an overlay proves nothing. For those see
[confined-survivor-waits-for-paused-holder](confined-survivor-waits-for-paused-holder.md).
