# truncations-starve-read-all

State: fixed.

**Who found it.** A tester, a model, once saw `read_all` take 20 s. The model that followed that lead made it repeat.

**How it showed.** A writer kept only the newest row of two columns. For a reader 20 ms from the server, `read_all` did not return in a minute. With a timeout of 30 s it ended `truncated`.

**Cause.** It takes the bounds under the locks, and reads the rows after it has unlocked. The writer, which had been waiting for those locks, always dropped the rows first.

**Fix.** After four such tries it reads under the locks. It looks at its deadline before each 16 MiB.

**Test.** `test_truncations_starve_read_all`.

**Cost.** Writers wait for that last try, and a reader that dies in it leaves the columns dirty, as it could before while it took the bounds.
