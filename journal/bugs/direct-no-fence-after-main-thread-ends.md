# direct-no-fence-after-main-thread-ends

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** After `pthread_exit()` in the main thread, a program fenced nobody and could open no table.

**Cause.** `/proc/self/ns` is the main thread's, and goes with it.

**Fix.** Both namespaces are read from `/proc/thread-self`.

**Test.** `test_direct_no_fence_after_main_thread_ends`.

**Cost.** None.
