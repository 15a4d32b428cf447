# held-snapshot-overruns-its-timeout

State: fixed.

**Who found it.** The [table of calls](../table-of-calls.md).

**How it showed.** The server fell silent just as a snapshot had placed its hold. The call ended more than 2.5 s after its deadline.

**Cause.** The failing call released the hold, and waited a second for that.

**Fix.** A release waits only once the snapshot has been given to its caller.

**Test.** `EveryCall.SilentServer` for `DatasetReader::snapshot`.

**Cost.** Another peer may meet a failed snapshot's hold for a moment after the call.
