# small-stack-crashes-over-tls

State: fixed.

Found by a model that tested promises 4 and 5.

**How it shows.** A thread with a stack of 16 KiB uses a server with a secret. The program dies of SIGSEGV.

**Cause.** A caller sends its own requests. Such a thread has about 11 KiB to use, the library's frames took 6, and `SSL_write` needs 6 more.
With that mended the test still crashed, for a cause that has nothing to do with TLS: an append gathered its rows in 8 KiB of stack.

**Fix.** With a secret, a thread that has under 32 KiB left leaves the sending to the link's task. The rows are gathered on the heap.

**Test.** `test_small_stack_crashes_over_tls`.

**Cost.** One allocation for each run of rows that a peer commits itself. It was not timed.

**A lead.** The library's other large frame on a caller's thread is that of `Draft`'s `write_together`, with 10 KiB. It was not run on such a stack.
