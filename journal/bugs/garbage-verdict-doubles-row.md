# garbage-verdict-doubles-row

State: fixed.

The manual listed it as a caveat.

**How it showed.** A sender died with a committed row in doubt, the row was dropped, and its verdict was damaged. `settle` could then say "not committed", and a retry doubled the row.

**Cause.** "No" was concluded from finding no verdict, and three kinds of damage looked like somebody else's verdict or like none.

**Fix.** "No" now needs every slot to show whose verdict it holds, and every holder that the sender has used to show its ruling. See [format-4.md](../format-4.md#verdicts).

**Test.** `DeadSendersVerdicts.ThatAreGarbageNeverLookLikeNone`, `DeadSendersVerdicts.ThatAreZeroedWithTheirRulingStayInDoubtBesideAnotherHolders` and `UnsealedVerdict.IsNeverNoneAfterAnyTwoFlippedBits`.
