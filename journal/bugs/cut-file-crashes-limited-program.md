# cut-file-crashes-limited-program

State: fixed.

**Who found it.** A model that tested the fixes of hosts and jobs.

**How it showed.** Under `ulimit -d` or `ulimit -v`, a program whose region's file was cut short still died of SIGBUS.

**Cause.** The [handler](../faults-in-a-mapping.md) makes a mapping of zeros as large as the region, and moves it over the file's. Both limits counted it.

**Fix.** The zeros are a shared mapping, which the limit on data does not count.

**What was left.** The address space had to have room for the region twice. Mapping the zeros in place would need none, but after `mlockall(MCL_FUTURE)` it would fill them all at once. Replacing a part at a time
would let one thread's later store land after an earlier one was lost.

**Tests.** `test_cut_file_crashes_limited_program`. [cut-file-crashes-program-with-little-address-space](cut-file-crashes-program-with-little-address-space.md) tells how the rest was fixed.
