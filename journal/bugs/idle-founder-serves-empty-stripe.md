# idle-founder-serves-empty-stripe

State: fixed.

Found by a model that followed up others' leads.

**How it showed.** All three mirrors settled, and one stopped before the first row. The others acknowledged rows and lost their files. The stripe then
served an empty region.

**Cause.** As in [unused-mirror-wipes-lost-two](unused-mirror-wipes-lost-two.md), although this mirror had itself filled the other two.

**Fix.** The same.

**Test.** `Losses.IdleFounderServesEmptyStripe` in `tests/mirror/losses_test.cpp`.

**Cost.** A stripe that has never been written to also needs a restore once two files are lost.
