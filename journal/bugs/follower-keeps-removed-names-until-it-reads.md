# follower-keeps-removed-names-until-it-reads

State: fixed.

**Who found it.** A model that tested the interfaces, as a lead.

**How it showed.** A follower kept about 830 bytes for each `add` and `remove`, until its next read.

**Cause.** A stripe's watch dropped removed names only as it began a look, since a look that is on its way has plain pointers to them.

**Fix.** An `add` drops those that no look has seen, whenever the list would otherwise have to grow.

**Test.** `test_follower_keeps_removed_names_until_it_reads`.

**Cost.** None.
