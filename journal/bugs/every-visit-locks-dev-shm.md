# every-visit-locks-dev-shm

State: fixed.

**Who found it.** A model that repeated the tests on crowded cores.

**How it showed.** At a load of 370 on 32 cores, restores failed with "the word server does not answer", and one took over a minute. About 90 threads of unrelated programs, servers among them, were waiting in the kernel for a folder's lock.

**Cause.** Each use of a mark in memory called `mkdir` for its folder, twelve times in one `fablock append`. The kernel locks all of `/dev/shm` for that, even if the folder exists. So a program that lost its processor held up every other on the machine.

**Fix.** It looks first, which takes no lock.

**Test.** `test_every_visit_locks_dev_shm`. It watches the calls, and does not show the queue. The repeats after the fix had a `/dev/shm` of their own, so they do not show that this was the whole cause.

**Cost.** None.
