# overtaken-follower-never-gets-a-row

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** Retention overtook a follower that was 40 ms from the server, in a column that got 12 MB a second. It gave `truncated` again and again, and no
row.

**Cause.** It went on from the very head, which had moved again by the time of its read.

**Fix.** When it is overtaken twice running, it reads with no start. The error then names the first of those rows, and the next update gives them.

**Test.** `test_overtaken_follower_never_gets_a_row`.

**Cost.** It keeps one read's rows between those two updates. A dataset's snapshot holds no rows, so its scan can still be overtaken.

**What else was tried.** Giving the rows with the error would change what an update means, and Python could not raise it.
