# backup-waits-for-its-own-stray-grant

State: fixed, but a second cause of the same symptom is open.

**How it showed.** `BackupsPause.DoesNotGrowWithTheBusyColumnsOfDistantMirrors` allows a writer to wait 250 ms. Of seeds 1 to 24, four had 292 to 331 ms.

**Cause.** The backup asks for a window of locks with little patience. When it gave one up, the holder sometimes granted it all the same. The backup then asked again, saw a record that its own seat owned for the earlier request, and waited 30 round trips before it repaired. Writers waited behind its other locks meanwhile.

**Fix.** A caller that sees a grant to its own seat's earlier request asks at once whether the record is stuck. The repair is the same, so only its time changes.

**What is left.** Of seeds 1 to 36, seed 6 still has 320 ms. There several records stood still with no holder just after the backup had announced itself, and the repair came so late that the backup gave up a window twice. We did not trace why they stood still. The test runs seed 1, which now has 206 ms.
