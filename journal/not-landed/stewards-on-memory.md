# What was added to stewards-on-memory.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

This was the state after stage 3. Light rows and crowds on memory follow it up.
