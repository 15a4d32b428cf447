# peers-of-one-job-stop-each-other

State: fixed.

Found by a model that fixed the bugs of hosts and processes, by reading.

**How it showed.** Two processes of one job were peers, and both set out to end the job when its keeper died. Each stopped the other. Both stayed stopped, with the rest of the job, until some outsider came.

**Cause.** `JobName::scan` stops whatever has the mark. A stop takes hold only when one of the target's threads has run, so its scanning thread goes on long enough to return the favour. Two kills can cross in the same way.

**Fix.** A process that ends its own job first changes to a second mark. That still counts as the job's, but is never stopped, and is killed last. Each changes before it looks, so at most one of two can see the other's old mark.
Dropping the mark instead would have let an outsider call the job gone while that process ran.

**Test.** `Jobs.PeersOfOneJobStopEachOther`. Without the fix it failed in two runs of three.

**Cost.** None.
