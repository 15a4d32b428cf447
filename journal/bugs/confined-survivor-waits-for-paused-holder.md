# confined-survivor-waits-for-paused-holder

State: partly fixed.

Found by a model that fixed the bugs of hosts and processes.

**How it showed.** A holder in another container was paused in a write. A survivor that was not allowed on its processor never completed the revocation.

**Cause.** It could neither see the thread nor [visit](../presence.md#switched-out) its processor, and a paused process is still present.

**Fix.** A processor that has been idle since the request has switched the thread out. The revoker compares two readings of `/proc/stat`, if that is the kernel's own file.

**Test.** `test_confined_survivor_waits_for_paused_holder`. It skips if the processor is never idle.

**Cost.** A confined revoker reads that file at each try.

**Still open.** A processor that is never idle. All that the survivor can see is then the same whether the holder is paused, or is on that processor between its check and its store while a hypervisor holds it up. Only a clock could
tell them apart. `/proc/schedstat` counts switches and would do, but our kernel has none to test with. `test_confined_survivor_waits_for_busy_processor` shows it.
