# forced-init-misses-other-stripes

State: fixed.

Found by a model that tested the core.

**How it showed.** Two lone servers kept a stripe each. `init --force` on either file started from epoch 1.

**Cause.** It read every stripe from that one file, in which the other's was unused.

**Fix.** [That area is refused now](swapped-stripe-files-serve-blank.md), so the format cannot read the table and asks for `--above`.

**Test.** `test_forced_init_misses_other_stripes` in `tests/bugs/test_restore_notes.py`.

**Cost.** It asks.
