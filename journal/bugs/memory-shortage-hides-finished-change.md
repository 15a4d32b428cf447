# memory-shortage-hides-finished-change

State: fixed.

Found by the [table of calls](../table-of-calls.md).

**How it showed.** One allocation failed after the commit of a creation, removal, growth, truncation, `keep`, `add_column` or `drop_before`. The call threw `std::bad_alloc`, as it does when it has done nothing. A `submit_all` aborted the program.
By reading, a guard whose growth ended so was also left with its old extent.

**Cause.** `CallDoubt` judged only a `Result`, and the exception went past it. The task of a `submit_all` is started in a destructor.

**Fix.** Each of those calls runs inside its `CallDoubt`, which makes `unavailable` of a shortage that comes after the commit has begun. A task that gets no memory fails its rows, as one that gets no thread does.

**Test.** `EveryCallByPath.NoMemory`.

**Cost.** A creation, growth or removal that has done nothing may now report the shortage as the transient error `system`.
