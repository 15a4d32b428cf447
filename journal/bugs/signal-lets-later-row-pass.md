# signal-lets-later-row-pass

State: partly fixed.

**Who found it.** A model that tested every interface.

**How it showed.** Python's main thread waited in an `append`, or in a `submit` that needed room. Another thread then submitted a row, and a signal came whose handler did nothing. The second row landed first. Through a source both were refused.

**Cause.** A signal ends a wait as a timeout, which takes the job out of its column's queue. The call is then made again, at the back.

**Fix.** If a later job is behind it, the job stays. Its call leaves the work to tasks, runs the handlers where it is, and goes on waiting for the receipt. If a handler raises, the job is taken back as at a deadline. `src/submit/place_keeper.hpp` is the binding's way in.

| Also weighed | Why not |
|---|---|
| Put the job back at its old place | The later rows can leave while the handlers run, and a source closes as soon as the job is out |
| Keep the job at the head, for its caller to carry on | A handler that waits for a later row, or joins the thread that sent it, would hang |
| Leave the call, and find the job again in the next | The second call can fail before it gets that far, and would then say "not done" of a row that may land |
| Keep the place at every signal | A handler's own rows and flushes would wait for its thread's row, and each Ctrl-C would leave a task in the lock's queue. Programs with one thread would pay for that and gain nothing |

**What is left.** A row that is tied to a guard still starts again at the back, since a handler's unlock of that guard would wait for the very call that runs it. So does a row that had none behind it at the signal, or that was being written to a silent server. A row that is sent while the handlers run can then pass it. An `append_all` has no job in the queue, so it has no place to keep: see [later-row-passes-append-all](later-row-passes-append-all.md). A source is closed in those cases, and stores nothing out of order.

**Tests.** `test_signal_lets_later_row_pass`, whose ways `tied` and `all` are expected failures. `test_a_handler_can_wait_for_the_rows_behind_its_threads` and `test_a_handler_that_raises_takes_back_only_its_threads_row`.

**The attempt to break it.** A child that a handler had forked went on waiting for its parent's job. It now gets `Forked` at once, as `test_handlers_forked_child_hangs_in_append` shows.

**Cost.** A large row that keeps its place is copied once. It may be committed while a handler runs that later raises.
