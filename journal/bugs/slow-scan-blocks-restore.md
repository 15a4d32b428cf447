# slow-scan-blocks-restore

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A lone server needed over three seconds to read its file. `fablock restore` gave up each time, and the stripe stayed closed.

**Cause.** The client gave the beginning of a restore the patience of any request. And the server read 256 pages in one turn of its loop, so on a slow disk it fell silent, and the client called again and started another scan.

**Fix.** A turn ends after 10 ms, so the server keeps saying that it works. The client waits for as long as it hears that.

**Test.** `test_slow_scan_blocks_restore`.

**Cost.** A server whose disk has hung says the same, so such a restore waits until it is interrupted.
