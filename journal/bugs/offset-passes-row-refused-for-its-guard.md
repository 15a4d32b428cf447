# offset-passes-row-refused-for-its-guard

State: fixed.

**Who found it.** A model that tested every interface, as a lead.

**How it showed.** `aio.append` on a source refused a row that had `under`. The next offset was then taken, and left a hole.

**Cause.** The refusal came before the source had been told of the offset.

**Fix.** It is told first. A call that Python cannot match to the method at all, as with an unknown keyword, still never reaches the source.

**Test.** `test_offset_passes_row_refused_for_its_guard`, which fails without the fix.

**Cost.** None.
