# cut-file-crashes-program-with-little-address-space

State: fixed.

Found by a model that tested the fixes of hosts and jobs.

**How it showed.** A mapped file was cut short under a `ulimit -v` of less than twice the region, and the program died of SIGBUS.

**Cause.** The zeros that take the mapping's place were made aside and then moved, because after `mlockall(MCL_FUTURE)` they would otherwise be filled at once.

**Fix.** They are mapped straight over it, for which the kernel counts no more space. Only a process that locks new mappings, which one page shows, goes the old way.

**Test.** `test_cut_file_crashes_program_with_little_address_space`. It used to set a limit below what the process had mapped already, under which the kernel refuses every `mmap`, even one that replaces as much. It now allows one and a half regions, and fails without the fix.

**Cost.** None. A process that both locks its future mappings and has that little space still dies.
