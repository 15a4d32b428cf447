# Stewards on memory

## The problem

One grant for each row costs about 12 µs of processor time, so visits fall behind at a million rows a second on 32 cores. With 4 M/s offered by 64 peers, they held 0.77 M/s.
[The stewards' path](when-to-use-stewards.md#on-memory) worked on memory, but was off.
