# failed-allocation-wedges-catalogue

State: fixed.

Found by a model that built the table of calls for Python, asyncio and C.

**How it showed.** One small allocation fails at the start of a creation or a deletion. The table's next such call waited for ever.

**Cause.** The thread had taken the lead of the catalogue's queue, and allocated before it had arranged to give the lead up.

**Fix.** Those allocations come later.

**Test.** The cells `c domain_open` and `c domain_remove` in the column `one_failed_allocation` of the table of calls.

**Cost.** None.
