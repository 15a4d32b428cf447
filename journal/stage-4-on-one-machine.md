# The release against stage 4, on one machine

Old is bdf3a155, and new is 230a7202. Release builds ran in turn on a 32-core AMD EPYC VM, with 1 s of warm-up and 3 s timed. Mirrors were on ext4.
Each cell has runs 1, 2, 3. Waits are to the commit. Steal is from /proc/stat, summed over cores, with set-up and audit.
Every finished load had 0 violations and 0 revocations. Targets are judged by the worst run.

| Load | Old k rows/s | New k rows/s | Old p99, ms | New p99, ms | Old timeouts | New timeouts | Old steal, s | New steal, s | Target, for new |
|---|---|---|---|---|---|---|---|---|---|
| shm `lock` | 360.2, 390.1, 400.0 | 399.5, 399.2, 400.0 | 1376, 208, 1.52 | 5.16, 5.95, 1.84 | 0, 0, 0 | 0, 0, 0 | 4.3, 0.3, 0.5 | 0.4, 0.3, 0.1 | Must 0.5: **missed** in all |
| shm `lock --busy 32` | 213.0, 235.6, 235.2 | 398.4, 398.7, 397.6 | 2944, 2751, 2416 | 73.7, 38.7, 20.5 | 118787, 2900, 3739 | 0, 0, 0 | 3.0, 0.0, 0.6 | 0.4, 0.3, 0.1 | Must 20: **missed** in all |
| shm `append` | 399.7, 399.5, 399.9 | 399.6, 399.5, 399.9 | 73.4, 0.445, 1.92 | 0.934, 2.39, 0.598 | 0, 0, 0 | 0, 0, 0 | 2.4, 0.0, 0.6 | 0.3, 0.5, 0.1 | Must 0.5: **missed** in all |
| shm `append --busy 32` | 235.6, 238.7, 246.1 | 398.3, 398.0, 399.0 | 2710, 2810, 2248 | 24.6, 24.6, 19.7 | 1949, 0, 0 | 0, 0, 0 | 1.6, 0.3, 0.7 | 0.4, 0.8, 0.1 | Must 20: **missed** in two |
| shm `submit` | 399.7, 399.7, 399.5 | 400.0, 399.6, 399.5 | 0.319, 0.246, 0.267 | 0.269, 1.84, 0.240 | 0, 0, 0 | 0, 0, 0 | 1.4, 0.2, 0.6 | 0.6, 1.5, 0.2 | Floor 0.4 (+10%): **missed** in one |
| shm `submit --busy 32` | 399.0, 399.5, 398.6 | 399.7, 399.8, 399.1 | 8.42, 8.45, 8.75 | 15.4, 19.8, 7.31 | 0, 0, 0 | 0, 0, 0 | 1.9, 0.2, 1.0 | 0.7, 1.9, 0.0 | Floor 8.3 (+10%): **missed** in two |
| shm `submit`, 4 M/s | 3992, 3993, 3993 | 3994, 3994, 3994 | 17.6, 12.7, 10.4 | 9.44, 46.1, 8.78 | 0, 0, 0 | 0, 0, 0 | 2.7, 0.3, 1.7 | 0.7, 3.4, 0.1 | Over 20 in one; the Must is at 8 M/s |
| shm `submit`, 8 M/s | 5006, 6094, 6065 | 7125, 6863, 7087 | 2089, 1292, 1275 | 1078, 1380, 1078 | 0, 0, 0 | 0, 0, 0 | 6.7, 1.1, 2.1 | 0.4, 4.0, 0.1 | Must held at 20: **missed** in all |
| shm large, `submit`, 400,000/s | Cut off at 13, 17, 16 s | Cut off at 9, 6, 11 s | - | - | - | - | 0.0, 0.3, 0.0 | 0.0, 0.0, 0.0 | Must 10: **not measured** |
| Mirrors, headline | 397.8, 398.2, 398.7 | 399.0, 398.3, 399.1 | 25.2, 18.9, 17.4 | 14.4, 17.5, 13.9 | 0, 0, 0 | 0, 0, 0 | 3.7, 0.8, 2.0 | 0.1, 4.4, 0.1 | Must 20: met |
| Mirrors, 2 M/s | 1798, 1963, 1961 | 1976, 1974, 1985 | 891, 82.8, 75.2 | 44.3, 77.1, 27.6 | 0, 0, 0 | 0, 0, 0 | 2.5, 0.6, 0.7 | 0.1, 11.8, 0.1 | Must 60: **missed** in one; two commit under 99% (98.8, 98.7) |
| Mirrors, `--mix` | No such flag | 385.5, 382.6, 390.3 | - | 146, 233, 74.4 | - | 0, 0, 0 | - | 0.9, 4.4, 0.3 | Must 60: **missed** in all; 96-98% committed |

The large load ran last, with what was left of 106 s. That was too little, so it says nothing about either commit.

| Load | Old p50, ms | New p50, ms |
|---|---|---|
| shm `lock` | 1.188, 0.051, 0.041 | 0.054, 0.053, 0.043 |
| shm `lock --busy 32` | 1590, 1166, 1145 | 3.59, 3.37, 3.11 |
| shm `append` | 0.043, 0.034, 0.038 | 0.045, 0.045, 0.040 |
| shm `append --busy 32` | 1258, 1030, 703 | 3.00, 2.97, 2.93 |
| shm `submit` | 0.039, 0.034, 0.036 | 0.039, 0.044, 0.036 |
| shm `submit --busy 32` | 2.45, 2.32, 2.25 | 1.81, 1.84, 2.14 |
| shm `submit`, 4 M/s | 4.09, 2.51, 2.79 | 2.48, 2.82, 2.20 |
| shm `submit`, 8 M/s | 805, 430, 408 | 232, 242, 181 |
| Mirrors, headline | 12.7, 10.7, 10.7 | 8.62, 10.3, 8.42 |
| Mirrors, 2 M/s | 103, 38.3, 38.1 | 21.0, 30.4, 15.3 |
| Mirrors, `--mix` | - | 16.2, 16.4, 11.7 |

The p99 to the grant, in ms. `lock`: old 1376, 208, 1.42; new 5.05, 5.82, 1.73. With `--busy 32`: old 2944, 2751, 2416; new 73.4, 38.5, 20.4.

The rest of the mix has these p99s, in ms, and no timeouts.

| `lock` | `truncate` | `append` | Large rows | Joint rows | `create` |
|---|---|---|---|---|---|
| 105, 94, 67 | 234, 268, 94 | 141, 225, 68 | 154, 241, 73 | 376, 612, 261 | 175, 265, 196 |

| Whole run | Old | New |
|---|---|---|
| Seconds that the cores waited for the host | 30.28, 4.09, 10.56 | 5.02, 33.41, 1.30 |
| Wall, s | 106.5, 107.5, 106.9 | 106.4, 106.8, 106.9 |
| Processor time, s | 1914, 1968, 1948 | 1855, 1872, 1822 |

`submit` beside busy programs may have regressed. The old commit had as much steal in its runs, and stayed at 8.4 to 8.8 ms. Nobody has looked for the cause.
