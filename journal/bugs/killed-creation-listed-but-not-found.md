# killed-creation-listed-but-not-found

State: fixed.

Found by a model that tested the core.

**How it showed.** After a creator was killed, `ls` listed names that `find`, `cat` and `rm` denied, and `remove_all` of them succeeded and left them.

**Cause.** An entry is made live before it is linked into its chain. `list` reads entries and `find` reads chains, and nothing mended the gap until the next change.

**Fix.** After a miss, `find_domain` reads the root. If a change is under way or was cut short it searches every entry. Otherwise it walks again, since the change may
have ended between the walk and that read. Opening a name that may be created keeps the single walk: a miss there is checked under the catalogue's lock anyway, and
a crowd of starting peers would each list the whole table for each name.

**Test.** `CatalogueCrash.KilledCreationListedButNotFound`, at every step and fate.

**Cost.** A `find` that misses takes about three times the reads, and during a change, one listing.
