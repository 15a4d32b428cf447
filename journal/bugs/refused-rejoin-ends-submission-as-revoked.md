# refused-rejoin-ends-submission-as-revoked

State: fixed.

**Who found it.** The audit, in 3 of 24 runs on a crowded machine. A run of CI had failed in the audit too, and its log was cut before the promise. This is the only failure of those 24 runs that fits the part that was kept.

**How it showed.** A peer's life ended while a stripe was served from a wrong disk. Its next rows, which had no guard, ended as `revoked`. Only a row with a guard may end that way, and a program takes it for the loss of a lock.

**Cause.** The fix of [dead-table-says-it-carries-on](dead-table-says-it-carries-on.md) makes the news of a revocation final if the rejoin has been refused. The submitter passed over that news only while it was transient. The same mistake had shown once with a full disk, and had been mended for that cause alone.

**Fix.** The submitter asks for `Peer::any_tenure`, which gives no such news to a peer that rejoins. So the rows get the next life, or the real cause, `refused`.

**Test.** `test_refused_rejoin_ends_submission_as_revoked`.

**Cost.** None.

**The attempt to break it.** 775,000 submissions under pauses and kills of the server held, but the tester did not try a wrong disk. The audit did, in 14 more runs.
