# first-serve-with-waiting-worker-condemns-stripe

State: fixed.

**Found by** a model that tested the operator's tools.

**How it showed.** A region of several stripes was used by path, and then served while a worker was waiting. The later stripes said that they had an old disk, and the region refused everyone until a restore.

**Cause.** A stripe's first server takes writes to the file's other stripes as proof that its own was served elsewhere, since no client writes before every stripe has a server. But a client took the revocations from the use by path for a first use that was over, and did not wait.

**Fix.** Stripe 0 says whether a client has written since it was first served. Until one has, an opening waits for every stripe. A laxer check in the server would let a stale stripe serve.

**Test.** `test_first_serve_with_waiting_worker_condemns_stripe`.

**Cost.** One more byte in an answer. A client of an earlier release does not read it, and can still set the bug off.
