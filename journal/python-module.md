# The Python module

## Ctrl-C

A waiter sleeps in native code, where Python's signal handlers do not run. The options were weighed on paper, and
the last was built.

| Way | Trouble |
|---|---|
| Wait in slices of 50 ms | Each timeout withdraws the request. Behind long holders a Python waiter would starve, against the bypass promise |
| Wait on another thread, and abandon it | A thread switch for each contended lock, and an abandoned waiter still takes a grant |
| Throw from inside the wait | A new way out of the protocol, which the fault search does not cover |
| Make the deadline expire | Chosen |

Every test of a caller's deadline goes through `Platform::expired`. While a thread has an `Interruption`, that
runs Python's handlers every 50 ms, and answers true once one has raised. The protocol sees an ordinary timeout,
which is searched at every step already. `kNever` is exempt, because code that passes it does not expect to come
back empty-handed; so Python's `None` is 99 years. Running the handlers there proved wrong for a call that queues:
see [python-signals.md](python-signals.md).

## Interpreter exit

CPython 3.11 ends a daemon thread that asks for the GIL during finalisation by unwinding its stack. Through a
destructor, such as that of pybind11's `gil_scoped_release`, that aborts the process. The module takes the GIL
back in one function, which catches the unwinding and sleeps until the process is gone.

## Buffers that change

The first version passed any buffer straight to the column, with the GIL released. Reading the column's code
showed that a long row is hashed and then stored from the caller's memory. Another Python thread that changed a
`bytearray` in between would commit a row with a wrong checksum, and every later scan would stop there. Now all
but `bytes` are copied under the GIL. [interface-costs.md](../docs/interface-costs.md) has the price.

## pybind11 or the C API

The guess was that `with table.lock(name, timeout=1.0)`, three native calls and an object, would take about the
whole allowance of 2 us under pybind11, and force a rewrite on the C API. `Table` was written in Python, with a
dictionary of handles, so that no keyword reaches pybind11's slower path. The first measurement was 1.2 us over
C++ for the whole block and 0.7 us for an append, so pybind11 stayed.

That measurement also had Python 45 us faster than C++ for a 64 KB row. The benchmark was wrong: C++ and C opened
a new mapping for each batch and paid its page faults, and Python kept one for five batches. All three now run
untimed batches first. Even so, on a quiet machine the median of such an append moved by 40 us between processes, so
the benchmark compares fastest batches.

## Sixteen threads

Sixteen threads that append should not be slower than one. Keeping the GIL through a small append took them from a quarter of one thread's rate to most of it. The rest
is the interpreter's forced switch every 5 ms, which wakes a thread on another core with cold caches. A loop of `zlib.adler32`, with no fablock in it, shows the same.

| 16 threads against 1, four runs | Any core | Pinned to one core |
|---|---|---|
| `zlib.adler32` | 89-95% | 95-99% |
| `append`, one column | 82-97% | 96-99% |
| `append`, a column each | 84-86% | 94-97% |
| `submit` | 65-73% | 79-97% |

This was Python 3.11 on a 32-core VM with a load of about 35. To gain, threads would have to overlap their 5 us of native work, and handing the GIL over costs more than that.

## A guard that nobody unlocked

In C++ a destructor can see whether an exception is unwinding. A Python finaliser cannot, so a guard that is
collected while held leaves its domain dirty. A false alarm is allowed; a lost notice is not.
