# What the command took

These were measured on an early build of format 2, before `fablock run` and the word client were reworked.

Milliseconds from start to exit, as medians of 41 runs (5 for the slower rows). The region is 2 TB in `/dev/shm`,
with 64 seats and 65,536 columns, on the shim's `serial` profile. The word server is on loopback, with
`--memory`. The dead-after time is 10 s, and the machine is an idle 32-core AMD EPYC VM.

```console
$ TMPDIR=/dev/shm build/bin/fablock-time-command
```

| Command | Mapped | `tcp://` |
|---|---|---|
| `init` | 14.4 |  |
| `run -- true` | 8.2 | 15.8 |
| `append`, 64 B | 5.0 | 11.3 |
| `append`, 1 MiB | 8.9 | 16.2 |
| `append`, 64 MiB | 222 | 216 |
| `cat`, 361 MiB | 722 | 833 |
| `append --lines`, 10,000 rows of 64 B | 63.0 | 2,704 |
| `check --no-rows` | 490 | 1,825 |
| `check` | 626 | 2,184 |
| `run -- true`, beside 32 peers | 17.4 | 47.4 |
| `status`, beside 32 peers | 214 | 667 |
| `status --all --json`, beside 32 peers | 321 | 762 |
| `metrics`, beside 32 peers | 237 | 693 |

`status` and `metrics` include 100 ms of sampling. Beside other peers, taking a seat waits for two of their
heartbeats. Those are 3 ms apart on a mapped region and, with this dead-after time, 12.5 ms apart over `tcp://`.
