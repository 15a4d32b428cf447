# restore-evicts-grown-domain

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A stripe went back to a copy. Since that copy one domain had grown and moved, and an empty one had grown into the space that it left. After the restore the first read as zeros, though the copy had all of its bytes.

**Cause.** With nothing in its old extent, the empty one was put in its grown one. Whoever was in the way there was then taken to have left.

**Fix.** A domain that has no rows to show for its grown extent goes back to its old one, if another's own lines still have that space. The exception is where only the table went back: it may be plain, and the other is plain too and has bytes in its
grown extent that no third accounts for.

**What is left.** Plain bytes do not say whose they are. If those bytes are of a domain that was deleted after the copy, the exception applies wrongly. The restore names both domains.

**Test.** `Salvage.RestoreEvictsGrownDomain`, for each mix of columns and plain domains, with the whole stripe or only its table gone back.

A script also made random histories: up to ten domains, a copy of stripe 1, up to ten growths, writes, removals and creations, and a restore on that copy. Before the fix, 39 of 414 left a domain with contents that it had had neither then nor at the end.
After it none of 401 did. In 16 and 18 of them, a domain that was made after the copy lay in an extent that its older neighbour kept, and was dropped and named. The copy had nothing of it.

**Cost.** A restore may read such a domain's grown extent once more.
