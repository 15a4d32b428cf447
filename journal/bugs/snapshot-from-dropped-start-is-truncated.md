# snapshot-from-dropped-start-is-truncated

State: not a bug.

**Who found it.** It was among the README's known issues, together with the same failure of `cat`, which is fixed.

**How it showed.** A snapshot named the oldest row as its `start` while retention dropped rows fast, and failed with `truncated`.

**Cause.** That row had been dropped.

**Fix.** None is wanted. A reader that names a row must get it or be told that it is gone, and the library cannot know that this one would have taken any later row. A reader that means the oldest rows names no start.

**Test.** None of its own.
