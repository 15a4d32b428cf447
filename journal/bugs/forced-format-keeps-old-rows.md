# forced-format-keeps-old-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** After `init --force` through a URL, the old rows stayed in the server's file, where no command could erase them.

**Cause.** A format rewrote only the table. By path the file is replaced, which hid that.

**Fix.** Through a URL it first discards whatever is stored in each stripe's data. On a DAX device it writes zeros over the old region, while the label still has its size.

**Test.** `test_forced_format_keeps_old_rows` in `tests/bugs/test_strangers_files.py`, and in `tests/hardware/test_dax.py`.

**Cost.** A round trip for each stored MiB or so. A device has no holes, so all of it is written. That was not timed on real hardware: at 2 GB/s, 2 TB would take 17 minutes.
