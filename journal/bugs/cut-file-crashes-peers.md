# cut-file-crashes-peers

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `cp` over a region's file killed every program that had it open, with SIGBUS.

**Cause.** A page past the end of a file faults, and a heartbeat touches one within milliseconds.

**Fix.** The process gives the mapping up, and its calls fail. A mark's page is treated alike: see [faults-in-a-mapping.md](../faults-in-a-mapping.md).

**Test.** `test_cut_file_crashes_peers`.

**Cost.** The library now has a handler of SIGBUS.
