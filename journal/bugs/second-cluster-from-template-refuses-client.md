# second-cluster-from-template-refuses-client

State: fixed. It came with the fixes in [witnesses.md](../witnesses.md).

Found by a model that tried to break the fixes of disks, restores and readers.

**How it shows.** Copies of one unused file found two groups of mirrors. A user who has written to the first is refused by the second, as if it had lost writes. Running `init` for each group avoids it.

**Cause.** What a client remembers is now also kept under the region's id, and all mirrors of a region count as one copy.

**Fix.** A mirror's welcome names its founding, and the client keeps its record under that name. No new field was needed: every mirror already stores the random name of the stripe's first term.

**Test.** `test_second_cluster_from_template_refuses_client`.

**Cost.** Mirrors that all go back to the unused file, and to new addresses too, pass as a second group, since nothing differs between the two histories. After 16,384 terms the first name is forgotten, and such groups share one record again.
So do copies of a template that a lone server had already served.
