# The table of calls

Many bugs were a rule that one call had forgotten. Each had its own test, which said nothing of the next call. So `tests/calls` has a row for every public call of C++, and a test for each trouble.
`tests/structure/test_table_of_calls.py` reads the public headers, and fails if a call or an overload has no row.

| Trouble | How it is made |
|---|---|
| A silent server, or a silent other stripe | In the simulator, the link is cut every 170 µs of the call, with a deadline and with none |
| A stop | In those outages, and behind holders of every domain |
| A full disk | On each stripe's server |
| No memory | The caller's allocations fail one at a time, each in a process of its own. After the first 32, ever fewer are tried |

A rival then takes every lock, and compares all that the region holds with what the call said. So a row needs no judge of its own, and most are one line.
A cell that fails is listed in `known_breaches.cpp` with the one promise that it breaks, and the test fails once it stops breaking it.

## What it found

The first run failed for dozens of cells, though the calls had tests against silent servers already. Those tests all gave a deadline, and none failed a small allocation.

- [own-unlock-ignores-calls-deadline](bugs/own-unlock-ignores-calls-deadline.md)
- [memory-shortage-hides-finished-change](bugs/memory-shortage-hides-finished-change.md)
- [timed-out-opening-creates-source](bugs/timed-out-opening-creates-source.md)
- [change-in-outage-keeps-locks](bugs/change-in-outage-keeps-locks.md)
- [refused-dataset-leaves-its-name](bugs/refused-dataset-leaves-its-name.md)
- [close-aborts-on-memory-shortage](bugs/close-aborts-on-memory-shortage.md)
- [held-snapshot-overruns-its-timeout](bugs/held-snapshot-overruns-its-timeout.md)

One finding was wrong. `Receipts::take` gives 0 at a stop, and not `cancelled`. A change to that broke a test which asks for it, and was undone.

## What it does not try

- The simulator's own allocations cannot be told from the library's, so shortages are tried by path only, and only on the calling thread.
- Calls that open a region by name, or give a descriptor, cannot be simulated. They meet only the shortage.
- No steward runs, and no other peer appends meanwhile.
- A change that ends in doubt may keep its locks through the outage. A row marked `kGivesUp` may fail with no deadline, as a backup does.

## Python, asyncio and C

The bindings cannot be simulated, so `tests/bugs/call_table` runs their 229 rows on real processes, each cell in a region of its own. C is called through `ctypes`, with the
declarations read from the headers, so that one harness and one judge serve all three.

Silence, stops and a full disk showed no bug that was not known. Shortages did, through a server and in the bindings' own code:

- [memory-shortage-aborts-link](bugs/memory-shortage-aborts-link.md)
- [memory-shortage-tears-requests](bugs/memory-shortage-tears-requests.md)
- [bindings-lose-results-without-memory](bugs/bindings-lose-results-without-memory.md)
- [failed-allocation-wedges-catalogue](bugs/failed-allocation-wedges-catalogue.md)
- [failed-small-allocation-breaks-calls](bugs/failed-small-allocation-breaks-calls.md)

Two findings were wrong. A guard's `append`, `rows` and `truncate` outwait a silent server, and so does the reading of a submitted stream, but none has a deadline for that.

The silence begins before the call, and never in its middle. No queue of submissions is full. Only C++'s `operator new` fails, and not Python's allocator.

## One way in

One object for each call, with its deadline, stop, fence and doubt, would have touched most files of the library, and was not built. Two narrower ways in took most of the cells:
`unlock_in_call()` ends the holds of `with_all_locked()` and `settle`, and `CallDoubt::run()` surrounds the changes.
