# killed-creation-listed-but-not-found

State: fixed.

Found by a model that tested the core.

**How it showed.** After a creator was killed, `ls` listed names that `find`, `cat` and `rm` denied, and `remove_all` of them succeeded and left them.

**Cause.** An entry is made live before it is linked into its chain. `list` reads entries and `find` reads chains, and nothing mended the gap until the next change.

**Fix.** `find_domain` reads the root ahead of its walk, in the same round trip. If a change was under way or cut short then, a miss searches every entry.
Opening a name that may be created keeps the single walk: a miss there is checked under the catalogue's lock anyway, and
a crowd of starting peers would each list the whole table for each name.

The first version read the root only after a miss, and so had to walk again. That broke the limit of four accesses that an existing test sets for a miss.

**Test.** `CatalogueCrash.KilledCreationListedButNotFound`, at every step and fate.

**Cost.** One more read for each `find`, and for a miss during a change, one listing.
