# bundle-outlives-its-server

State: fixed. It leaked a connection's buffers when a server inside a program was destroyed.

**How it showed.** Two tests of `Machines` passed, and then failed the address sanitizer's check for leaks.

**Cause, by reading.** A bundle and its links own each other until a stripe closes each link. A link that another machine opened just as its stripe stopped had nobody to close it.

**Fix.** The reception ends its bundles when it is destroyed.
