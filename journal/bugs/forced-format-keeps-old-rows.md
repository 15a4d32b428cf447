# forced-format-keeps-old-rows

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** After `init --force` through a URL, the old rows stayed in the server's file, where no command could erase them.

**Cause.** A format rewrote only the table. By path the file is replaced, which hid that.

**Fix.** Through a URL it first discards whatever is stored in each stripe's data.

**Test.** `test_forced_format_keeps_old_rows` in `tests/bugs/test_strangers_files.py`.

**Cost.** A round trip for each stored MiB or so.

**What is left.** A DAX device has no holes, so this would write all of it. Its old bytes stay until a new domain takes them.
