# revoked-keep-says-corrupt

State: fixed.

**Who found it.** A long search of the mix `retention`, with seed 52002344.

**How it showed.** A peer was revoked inside `keep()`, and the call said that a block of a sound dataset was damaged.

**Cause.** On memory, a load that a revocation overtakes can see the next owner's writes. Several calls asked whether their life had lasted before they passed on an error, each by itself, and this one did not.

**Fix.** `Peer::report` asks, for every `corrupt` that a call meets in a life. So it covers guards, the catalogue's lock and readers with a seat. The search's entry proposed `Holding::call`, which has only the first.

**Test.** `RetainedDatasets.RevokedKeepSaysCorrupt`, which revokes the peer at every step.

**Cost.** A call that meets damage makes one more access. It gives that up if the server is silent.
