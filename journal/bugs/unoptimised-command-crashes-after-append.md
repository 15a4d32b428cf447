# unoptimised-command-crashes-after-append

State: fixed.

**Who found it.** A model that tested the operator's tools, and had built the command with no optimisation to save time.

**How it showed.** `fablock append` committed its row and then died of SIGSEGV, so a script that retried doubled the row. The released code does the same. A build with no build type inside another project is enough.

**Cause.** The restore and the submissions each had a class `fablock::detail::Losses`. The linker kept one destructor for both. Optimised builds were right only because both were inlined. `Attachment` and `Witness` were also defined twice, and were harmless only because one of each pair is trivial.

**Fix.** One of each pair has another name.

**Test.** `test_unoptimised_command_crashes_after_append` reads the source for classes that share a name, and found those three. No test builds without optimisation, and nobody has run such a build since the fix.

**Cost.** None.
