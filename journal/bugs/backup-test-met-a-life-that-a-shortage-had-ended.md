# backup-test-met-a-life-that-a-shortage-had-ended

State: fixed, in the test.

Found by CI on the last commit of stage 1, which it refused. The same test had passed in every earlier run.

**How it shows.** `FailedSmallAllocation.AbortsNoBackup` fails each allocation of a backup in turn, on one table. It took the first backup that met no shortage for the end, and that one failed. The test did not say why.

**Cause.** With the error printed, it passed 300 of 300 times on free cores, and failed 6 of 557 times with twelve copies on three cores. Each time the error was `revoked`, after about 455 shortages. A shortage inside a lock's steps ends the life on purpose (`Member::or_end`), since its lines might otherwise block others for good. A later call is told of that once, as the manual says. Whether that call still reaches its own failing allocation depends on timing. That `or_end` ended the life is by reading: the lease is ten minutes, and we did not catch the allocation in a debugger.

**Fix.** After a shortage the test accepts one `revoked`, and tries the same allocation again. The last backup must still succeed on the same table.

**Lesson.** Free cores hid it. Run a new test many times with several copies on few cores.
