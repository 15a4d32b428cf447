# try-behind-a-strained-steward

State: fixed.

**How it showed.** A steward made a late beat, and then died while no rows were being sent. Every `fablock run -n` on its columns failed, until somebody waited for one.

**Cause.** Such a steward may be silent for 400 ms. A try watched it for only 350 ms, and the next process began its watch afresh.

**Fix.** A try that an office keeps out waits for the longest grace of a steward, and then for the time that standing in takes. Both use one constant.

**Test.** `StrainedSteward.ThatDiesKeepsNoColumnFromAFirstTry`.
