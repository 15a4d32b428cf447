# gold-and-mold-refuse-library

State: fixed.

**Who found it.** A model that tried other linkers to shorten the build.

**How it showed.** gold and mold refused to link any program that used the library.

**Cause.** [A static program](static-program-cancel-leaves-clean.md) found glibc's word of cancellation through a weak, hidden reference. Those linkers refuse one that a shared library defines.

**Fix.** The reference is gone. Where `dlsym` finds nothing, the library turns cancellation off and on, and takes the word of the thread's block whose lowest bit follows. A visible weak reference would have been shorter, but it binds every program to `GLIBC_PRIVATE`, which packaging tools refuse.

**Tests.** `test_gold_and_mold_refuse_library` links with gold, and `test_static_program_cancel_leaves_clean` shows that the search finds the word. mold was tried once.

**Cost.** A few microseconds at a static program's start.
