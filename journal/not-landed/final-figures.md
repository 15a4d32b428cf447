# The final figures on one machine

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

These are all the runs behind the performance page, in order, from one sitting of 21 minutes. `old` is 6319fda3, which is the library of 354f4fdc under the new benchmark.
`new` is the code that landed as ac3dc6a4. The machine was an otherwise idle 32-core AMD EPYC virtual machine, with one virtual disk under ext4. The rivals were NATS 2.10.27 and Valkey 9.1.0. No run found a wrong answer.

A small driver called the loads of `bench/targets` at fixed rates, and dropped the less important runs to meet a deadline. So these are missing:

- Seed 3 of the mirrored loads at 2 M/s and with 256 peers, and seeds 9 and 10 of `lock` and `append`.
- Seeds 2 and 3 of the old code and of `--lock none` under steal, busy programs and faults, of the old code at 1 M/s, and of the new at 4 M/s and on `direct` at 8.
- The old code's other loads, and NATS on 7 cores. The page takes them from baseline.md, and marks them.
- Any search for the highest rate, and `--lock none` above 400,000 rows a second.

Four things are worse than in the release, and none was traced. `append`'s p99 is 0.18-0.20 ms against 0.13-0.15 for the same seeds. `submit`'s first second has a p99 of 2.7-4.4 ms against 0.4-0.7.
At 1 M/s its p99 is 1.1 ms against 0.44, though the baseline's three runs were 0.45-1.25. The simulator's p99 with 256 peers is 12.6-13.1 µs against 12.2-12.5.

A line has the code, the seed, the load and the millions of rows a second that were offered. Then come the committed rate, and the p50 and p99 in ms. `lock none` is `--lock none`.
`f` is the first second's p99, `c` the processor time for a row in µs, `y` the longest sync, `T` the timeouts, `R` the revocations, `mb` a peer's private memory, and `max` the longest wait.
Last are the steal in percent and the run's whole time. A load with a slash in its name shows the values of that row of `scripts/compare targets`. The simulator's twelve runs were side by side.

```text
new 1 floors/acquire|6
new 2 floors/acquire|6
new 3 floors/acquire|6
new 1 floors/reacquire|2
new 2 floors/reacquire|2
new 3 floors/reacquire|2
new 1 floors/sim|10
new 2 floors/sim|10
new 3 floors/sim|9.95
new 1 floors/sim-256|13.1
new 2 floors/sim-256|12.6
new 3 floors/sim-256|12.6
old 1 lock 0.4|400k 0.0114 0.117 f0.102 c77.4|s0.1 6s
new 1 lock 0.4|400k 0.0116 0.122 f0.111 c77.4|s0.1 5s
new 1 lock lock none 0.4|400k 0.00376 0.0517 f0.0549 c77.4|s0.1 5s
old 1 append 0.4|400k 0.0228 0.128 f0.132 c77.5|s0.0 6s
new 1 append 0.4|400k 0.0218 0.2 f0.144 c77.5|s0.0 5s
new 1 append lock none 0.4|400k 0.00643 0.0631 f0.0658 c77.5|s0.0 5s
old 1 submit 0.4|400k 0.0223 0.147 f0.38 c77.5|s0.0 6s
new 1 submit 0.4|400k 0.0219 0.143 f2.7 c77.5|s0.0 6s
new 1 submit lock none 0.4|400k 0.00705 0.0653 f0.0712 c77.5|s0.0 5s
old 1 lock steal 4 0.4|391k 0.0111 92.3 f10.3 c74|s0.0 6s
new 1 lock steal 4 0.4|400k 0.0114 13.6 f8.06 c74.3|s0.0 5s
new 1 lock steal 4 lock none 0.4|400k 0.00341 1.59 f1.59 c74.4|s0.0 5s
old 1 append steal 4 0.4|298k 1019 2785 f2076 c64.9|s0.0 7s
new 1 append steal 4 0.4|399k 0.0261 13.7 f25.7 c74.4|s0.0 5s
new 1 append steal 4 lock none 0.4|400k 0.00675 1.63 f1.62 c74.4|s0.0 5s
old 1 lock busy 32 0.4|152k 2374 3657 f2093 c17.7 T425042|s0.0 8s
new 1 lock busy 32 0.4|399k 3.44 51.5 f115 c15.6|s0.0 5s
new 1 lock busy 32 lock none 0.4|399k 1.7 6.98 f7.34 c11.1|s0.0 5s
old 1 submit faults 0.4|399k 0.0221 0.216 f0.807 c77.5 R4 max98.3|s0.0 6s
new 1 submit faults 0.4|398k 0.0203 0.185 f2.13 c77.5 R4 max87.5|s0.0 6s
new 1 submit faults lock none 0.4|400k 0.00674 0.0699 f0.0858 c77.5 T1 max88.4|s0.0 5s
old 1 submit busy 32 0.4|399k 1.93 7.31 f7.52 c16.3|s0.0 6s
new 1 submit busy 32 0.4|399k 2.11 7.08 f190 c35.6|s0.0 6s
new 1 submit busy 32 lock none 0.4|399k 1.74 6.32 f5.41 c9.6|s0.0 5s
old 1 submit 1|1M 0.0356 0.437 f6.47 c31|s0.0 7s
new 1 submit 1|1M 0.0361 1.09 f10.8 c31|s0.0 6s
new 1 submit 4|3.99M 3.1 9.04 f98.8 c6.3 mb23.5|s0.0 8s
new 1 submit 8|7.71M 6.86 292 f232 c3.38 mb35.3|s0.0 11s
new 1 submit direct 8|7.99M 1.76 3.65 f113 c3.18 mb29.5|s0.0 10s
new 1 submit direct 20|14.4M 431 1363 f535 c1.7 mb51.9|s0.0 18s
new 1 submit large 4|3.83M 29.9 715 f1351 c7.49 mb93.8|s0.0 35s
new 1 memory/reading|2.24, 6.3, 9.21|s0.0 9s
new 1 memory/million|10.3, 1.34, 281|s0.0 13s
new 1 floors/idle|0.32|s0.0 5s
new 1 submit 20|10.7M 1615 2408 f994 c2.14 T3099738 mb68.6|s0.0 21s
new 1 floors/round-trips|1, 2|s0.0 4s
old 1 mirrors 0.4|398k 43.3 103 f239 c50.3 y57.1|s0.1 22s
new 1 mirrors 0.4|399k 8.22 15.8 f141 c52.6 y19.7|s0.1 18s
new 1 nats 0.4|391k 266 397 f385|s0.0 19s
new 1 valkey 0.4|396k 29.2 157 f165|s0.0 15s
new 1 7cores 1.2|1.19M 59.6 169 f208 c4.54 y13.7|s0.0 20s
new 1 mirrors 2|1.99M 47.6 269 f249 c11.1 y159|s0.1 26s
new 1 mirrors large 1|984k 70.3 246 f791 c24.1 y16.2|s0.3 63s
new 4 lock 0.4|400k 0.0115 0.108 f0.13 c77.5|s0.0 5s
new 4 append 0.4|399k 0.0255 0.191 f6.03 c77.5|s0.0 5s
new 5 lock 0.4|401k 0.0111 0.0998 f0.108 c77.4|s0.0 5s
new 5 append 0.4|400k 0.0257 0.174 f0.164 c77.4|s0.0 5s
old 2 lock 0.4|400k 0.0116 0.111 f0.1 c77.4|s0.0 6s
new 2 lock 0.4|400k 0.0117 0.112 f0.111 c77.4|s0.0 5s
new 2 lock lock none 0.4|400k 0.00369 0.0512 f0.057 c77.4|s0.0 5s
old 2 append 0.4|400k 0.0237 0.136 f0.142 c77.4|s0.0 6s
new 2 append 0.4|400k 0.0253 0.192 f0.165 c77.4|s0.0 5s
new 2 append lock none 0.4|400k 0.00763 0.0668 f0.0765 c77.4|s0.0 5s
old 2 submit 0.4|400k 0.0244 0.159 f0.445 c77.4|s0.0 6s
new 2 submit 0.4|400k 0.0248 0.164 f4.39 c77.5|s0.0 6s
new 2 submit lock none 0.4|400k 0.00835 0.0719 f0.0832 c77.5|s0.0 5s
new 2 lock steal 4 0.4|400k 0.0127 11.1 f10.4 c74.3|s0.0 5s
new 2 append steal 4 0.4|400k 0.0282 17.6 f30.9 c74.2|s0.0 6s
new 2 lock busy 32 0.4|355k 94.1 883 f210 c17.1|s0.0 6s
new 2 submit faults 0.4|399k 0.0257 0.308 f3.87 c77.4 R5 max98.4|s0.0 6s
new 2 submit busy 32 0.4|399k 2.06 7.05 f9.6 c15.7|s0.0 6s
new 2 submit 1|1M 0.0436 1.09 f15 c31|s0.0 7s
new 2 submit 8|7.6M 10.1 501 f425 c3.4 mb38.9|s0.0 11s
new 2 submit direct 20|13.2M 747 1569 f694 c1.86 mb49.6|s0.0 19s
new 2 submit large 4|3.5M 398 1648 f2525 c7.83 mb97.6|s0.0 37s
new 2 memory/reading|2.22, 6.19, 9|s0.0 9s
new 2 memory/million|10.4, 1.33, 281|s0.0 13s
new 2 floors/idle|0.364|s0.0 5s
new 2 submit 20|8.49M 2223 2978 f1313 c2.54 T14750323 mb65.9|s0.1 22s
new 2 floors/round-trips|1, 2|s0.0 4s
old 2 mirrors 0.4|398k 48.1 118 f236 c48.6 y52.8|s0.4 22s
new 2 mirrors 0.4|399k 9.7 17.1 f129 c54.1 y6.3|s0.4 20s
new 2 nats 0.4|390k 302 455 f448|s0.0 19s
new 2 valkey 0.4|394k 27.9 146 f160|s0.0 15s
new 2 7cores 1.2|1.18M 98.6 301 f232 c4.85 y13.7|s0.0 20s
new 2 mirrors 2|1.78M 127 2382 f256 c10.5 y180|s0.4 28s
new 2 mirrors large 1|981k 67.9 285 f862 c24.3 y18.3|s0.1 64s
new 6 lock 0.4|400k 0.0123 0.143 f0.229 c77.4|s0.1 6s
new 6 append 0.4|400k 0.0274 0.707 f4.05 c77.4|s0.1 6s
new 7 lock 0.4|400k 0.0117 0.118 f0.111 c77.5|s0.0 5s
new 7 append 0.4|400k 0.0264 0.201 f0.177 c77.5|s0.0 5s
old 3 lock 0.4|400k 0.0114 0.111 f0.103 c77.5|s0.0 5s
new 3 lock 0.4|400k 0.0119 0.119 f0.112 c77.5|s0.0 5s
new 3 lock lock none 0.4|400k 0.00374 0.0495 f0.0543 c77.5|s0.0 5s
old 3 append 0.4|400k 0.0249 0.153 f0.148 c77.5|s0.0 6s
new 3 append 0.4|400k 0.0253 0.183 f0.205 c77.5|s0.0 6s
new 3 append lock none 0.4|400k 0.00792 0.0701 f0.0799 c77.5|s0.1 5s
old 3 submit 0.4|400k 0.0253 0.173 f0.68 c77.5|s0.0 6s
new 3 submit 0.4|400k 0.0257 0.175 f3.73 c77.5|s0.0 6s
new 3 submit lock none 0.4|400k 0.00835 0.0709 f0.0773 c77.6|s0.0 5s
new 3 lock steal 4 0.4|398k 0.0131 12.9 f9.18 c74.3|s0.0 5s
new 3 append steal 4 0.4|400k 0.0307 28.8 f11.5 c74.3|s0.0 6s
new 3 lock busy 32 0.4|399k 4.52 235 f362 c16.8|s0.0 5s
new 3 submit faults 0.4|399k 0.0236 0.278 f5.13 c77.4 R5 max91.5|s0.0 6s
new 3 submit busy 32 0.4|399k 1.84 8.21 f11.2 c20.6|s0.0 6s
new 3 submit 1|1M 0.0416 1.13 f12.9 c31|s0.0 6s
new 3 submit 8|7.58M 9.54 518 f490 c3.44 mb37.8|s0.0 12s
new 3 submit direct 20|15.5M 446 875 f532 c1.7 mb49.6|s0.0 18s
new 3 submit large 4|3.24M 545 1749 f2009 c8.41 mb97.4|s0.1 37s
new 3 memory/reading|2.19, 6.2, 8.72|s0.0 9s
new 3 memory/million|10.7, 1.47, 281|s0.0 14s
new 3 floors/idle|0.377|s0.0 5s
new 3 submit 20|8.96M 2085 2869 f1208 c2.45 T12456538 mb60.3|s0.2 22s
new 3 floors/round-trips|1, 2|s0.0 4s
old 3 mirrors 0.4|295k 91 4018 f193 c47.5 y730|s2.6 34s
new 3 mirrors 0.4|399k 9.86 20.6 f138 c51.4 y31.5|s0.2 20s
new 3 nats 0.4|390k 306 468 f467|s0.1 18s
new 3 valkey 0.4|396k 28.8 126 f98|s0.0 15s
new 3 7cores 1.2|1.17M 299 686 f423 c4.46 y14.9|s0.0 20s
new 8 lock 0.4|400k 0.0123 0.136 f0.143 c77.4|s0.1 5s
new 8 append 0.4|400k 0.0269 0.201 f0.196 c77.5|s0.0 5s
```
