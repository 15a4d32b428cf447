# follower-skips-rows-after-memory-error

State: fixed.

Found by a model that reviewed the design.

**How it showed.** While one column had a row for which there was no memory, a follower gave only 801 to 997 of another dataset's 1,000 rows.

**Cause.** Cursors moved while the updates were in a local variable, which `std::bad_alloc` then unwound.

**Fix.** Only `Followed::give` moves a cursor, after the update has been stored. A look keeps what it has gathered whatever it throws, and the exception is given to the caller after those updates.

**Test.** `test_follower_skips_rows_after_memory_error`.

**Cost.** None.
