# thread-appends-after-its-leader-is-deposed

State: fixed.

Found by a model that ran the known losses and wrong answers on the real programs.

**How it showed.** A leader handed a step to a plain thread, to `run_in_executor`, or to a task between a bare `lock()` and `unlock()`. It was revoked and left its block. The step then appended behind
the next leader's row.

**Cause.** A change was bound only to guards that were still open, so dropping a lost guard lifted the fence.

**Fix.** The threads that may have worked for the guard stay refused: see [strays.md](../strays.md). A task's bare `lock()` now begins a block, as `with` does.

**What is left.** A step on a thread that has work of its own, or one that wakes after its leader has taken another lock, looks just like ordinary work. That page has the proof. It needs `under`.

**Test.** `test_thread_appends_after_its_leader_is_deposed`, and the `Strays` suite.

**Cost.** A thread that has only ever worked while another had a guard is refused from that guard's loss until its locker's next lock, unless its rows are independent. A lock and a submit each look up
their thread once more.
