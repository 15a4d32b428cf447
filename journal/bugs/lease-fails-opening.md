# lease-fails-opening

State: fixed.

**Who found it.** A model that read the manuals of what the code uses.

**How it showed.** A program held a read lease on an idle region, as a file server does, and as a restore does for a moment. `fablock append` failed at once, though the holder gave the lease up when it was asked.

**Cause.** A region is opened with `O_NONBLOCK`, so that a FIFO cannot hang the call. With that flag the kernel does not wait for a lease.

**Fix.** The opening is tried again for up to 10 s, and then fails with `timeout` and names the lease. An opening without the flag would wait for up to 45 s, and no `Stop` could end it.

**Test.** `test_lease_fails_opening`.

**Cost.** None without a lease.
