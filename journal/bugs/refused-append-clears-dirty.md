# refused-append-clears-dirty

State: fixed.

Found by a model that tested the core.

**How it showed.** A writer died between two plain writes. `fablock append --mark-clean` named that domain by mistake and was refused, and the next owner was told that it was clean.

**Cause.** A visit and `append_all` marked the domain clean because the call had asked for it, whether or not its row was taken. Only `submit_all` checked.

**Fix.** Both now clear the notice only with a commit of a row that asked for it.

**Test.** `Refusals.RefusedAppendClearsDirty`, for all four calls.

**Cost.** A full column stays dirty until a row fits.
