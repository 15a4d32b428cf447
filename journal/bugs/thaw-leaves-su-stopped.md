# thaw-leaves-su-stopped

State: fixed.

Found by a model that tested `run` and the clients. The release has it too.

**How it showed.** After one pause of the server, a job that had called `runuser` never ended, and kept its lock.

**Cause.** The freeze signalled a parent and its child back to back. The parent's `waitpid` could still report the child's stop, and `runuser` answers that by stopping itself, which it then did after the thaw.

**Fix.** A child is stopped only once its parent has stopped, or an eighth of the lease has passed. That also keeps a shell with job control from taking the job for stopped. It does not help
[`script`](thaw-leaves-script-stopped.md), whose fix covers a parent that is slower than that.

**Test.** `test_thaw_leaves_su_stopped`.

**Cost.** On a crowded machine the last process may be frozen at five eighths of the lease, not at half.
