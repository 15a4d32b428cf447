# returning-follower-fills-memory

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A follower that caught up on scattered words took 4 KiB of memory for each, past the 1 GiB that the manual asks for.

**Cause.** It applied whatever was committed, however far behind its checkpoint was.

**Fix.** A follower applies nothing while it has its full share of changed pages and a checkpoint is under way. It goes on storing entries, so commits do not wait. A leader does not stop, since it must apply heartbeats.

That left an ordinary follower at up to 1,046 MiB, as a tester found. Its cache looked at 1,024 pages for eviction after each entry, and an entry could load 5,000. A leader evicts after each reply too, which hid it. The steps now grow with the pages loaded.

| Peak MiB, for 280,000 scattered pages | Leader | Follower | Returning follower |
|---|---|---|---|
| Before | | | 1,186 |
| It waits for its checkpoint | 657 | 1,016 | 849 |
| And eviction keeps up, three runs | 622-625 | 639-660 | 643-646 |

**Test.** `Strain.ReturningFollowerFillsMemory` and `test_returning_follower_fills_memory`. That one allowed 384 MiB for 120,000 pages, and forgot that the cache has 256 MiB of its own. It now writes 280,000, and holds all three mirrors to 900.

**Cost.** A mirror that is elected while it is that far behind still applies all of it at once.
