# killed-tries-never-free-silent-holder

State: open.

**Who found it.** A model that checked the manual against the programs. It stood there as a caveat.

**How it showed.** A holder fell silent. Each later program tried for the lock for a moment and was killed. None ever got it.

**Cause.** A program passes on what it has seen [only when it closes its table](short-lived-programs-never-free-silent-holder.md).

**Fix.** None has been built. The note could be written when the call gives up, but the program that revokes must still stay for a second, in case the region was away.

**Test.** `test_killed_tries_never_free_silent_holder`, an expected failure.
