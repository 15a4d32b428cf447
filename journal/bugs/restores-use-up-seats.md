# restores-use-up-seats

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A region's 1,024th restore succeeded, and no peer could join afterwards.

**Cause.** A restore skips the lives that the disk may have lost. It skipped 2²² of a seat's 2³² numbers.

**Fix.** It skips 2²⁰. That is 65,536 peers of one seat, which take over two minutes to join one after another, and the kernel writes a page back within about half a minute.
The seats now last for 4,095 restores, twice as long as a column's positions.

**Test.** `test_restores_use_up_seats`.

**Cost.** A quarter of the old margin.
