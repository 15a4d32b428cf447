# mirror-recipe-cannot-listen

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** In 7 of 15 runs of the first example of `docs/mirrors.md`, the replaced mirror exited with "Address already in use". The example still ended with 0, so the test of the manual passed.

**Cause.** The example did not wait for the process that it had killed. That one kept its socket for 0.4 s, while it freed the deleted file's gigabyte of log.

**Fix.** The example waits for it. The program is unchanged.

**What else was weighed.** `serve` could try again for a while. No time is long enough for every disk, a port that is really taken would be reported late, and a service manager already waits for the old process.

**Test.** `test_mirror_recipe_cannot_listen` runs the example with a slow death, and requires all three mirrors at the end.

**Cost.** None.
