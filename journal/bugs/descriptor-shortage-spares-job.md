# descriptor-shortage-spares-job

State: fixed.

Found by a model that tested the search for jobs. It is older than that search's last changes.

**How it showed.** Both processes of `run` were killed while the host's other peer was at its limit of open files. At the lease that peer took the lock, and the job ran on.

**Cause.** A file of `/proc` that could not be opened read as empty. So the peer believed that it had no `/proc` of its own, and acted as another host would.

**Fix.** Each thread counts its looks that fail for want of a descriptor or of memory. A search in which one did is made again.

**Test.** `test_descriptor_shortage_spares_job`, which failed before.

**Cost.** That peer does not revoke the job until it has a descriptor. Any other peer still can.
