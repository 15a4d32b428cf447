# twins-oust-each-other

State: fixed.

Found by a model that followed every recipe in the manual.

**How it showed.** A mirror was moved by pointing its name at another machine, so its URL stayed the same. The two processes took the number from each other for as long as both ran, and neither said so.

**Cause.** A move is told by the address. With none, a later start looked like one that an old disk had forgotten, and the mirror made a later one still.

**Fix.** A mirror whose start both others have heard knows that a later one is another process's. It stops, and says so.

**Test.** `test_twins_oust_each_other` in `tests/bugs/test_mirror_moves.py`.

**Cost.** Of two processes with one address, the one that was started last has the number.
