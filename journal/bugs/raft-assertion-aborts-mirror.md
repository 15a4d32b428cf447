# raft-assertion-aborts-mirror

State: fixed.

Suspected by a model that read the Raft library's source, and shown by the model that fixed it.

**How it showed.** Linked with Raft 0.22.1 built from source with its assertions, the first scenario of `tests/mirror` aborted at `args->entries[0].batch != NULL`. Debian's build has none.

**Cause.** The library frees the *batch* of an entry that it does not take, such as one that is sent again. Ours had none. Without the assertion, freeing null does no harm.

**Fix.** Each entry gets a batch of one byte, which we free if the library takes the entry.

**Test.** `Raft.RaftAssertionAbortsMirror` gives the library a counting allocator, and sees it free the batch of an entry that is sent again. With the asserting build, 54 tests of `tests/mirror` and 450 seeds of the search passed after the fix.
They never met the other assertion that was suspected, of a snapshot at term 0: a mirror starts the library only at `kFirstMirroredTerm` or later.

**Cost.** An allocation for each entry that a follower receives.
