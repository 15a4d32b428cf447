# full-disk-kills-table-for-good

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A table tried to rejoin while its server's disk was full, and failed with `no_space` for ever after.

**Cause.** That error was not among those worth another try.

**Fix.** It is tried again twice a second, as a refusal is, and calls are told meanwhile.

**Test.** `test_full_disk_kills_table_for_good`.

**Cost.** None.
