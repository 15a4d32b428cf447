# What was added to footprints.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

- That made each first lock of a domain on memory write the footprint. With 256 peers and 65,536 domains at 4 M/s, nearly every lock in the simulator's 0.1 s is a first one, and the p99 rose from under 12 µs to 13.3. We saw that only two stages later.
  A line that has been written 64 times in 100 ms is now left blank, which gives 12.6.
