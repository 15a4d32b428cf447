# A home granter, for comparison

The fastest known design without atomics does not decide anything in shared memory. One thread on each host spins, and
grants that host's share of the domains. A caller rings its domain's home and polls the record. Only the home makes a
record owned and only the owner frees it, so there is nothing to collide in.

`bench/rivals/home.cpp` has it, as `fablock-bench --lock home`, in the simulator only. It is given every advantage: its
32 spinning threads have cores of their own, and it pays nothing for timeouts, recovery or choosing the granters.

Waits are in µs, as the range over three seeds. The traces last 0.25 s.

| | Home granter | fablock |
|---|---|---|
| Median, headline load | 2.42 | 4.08 |
| p99, headline load | 8.86–8.96 | 9.57–9.70 |
| p99, Zipf 1.2 | 10.3–10.5 | 11.8 |
| p99, `overlapped` | 8.80–8.96 | 6.66–6.72 |
| p99, bursts | 11.8–12.5 | 14.3–14.7 |
| p99, flash crowd | 9.86–10.1 | 10.2–10.4 |
| p99, host affine | 7.70–8.08 | 4.98–4.99 |
| p99, long holds | 2,433–2,449 | 2,392–2,408 |
| p99, mixed sizes | 12.6–12.8 | 12.7–13.2 |
| p99, moving hot set | 8.83–9.25 | 9.57–9.82 |
| p99, spanning rows | 43.5–44.4 | 59.0–59.4 |
| Highest rate (M/s) | 2.68 | 3.63–3.75 |

An earlier, independent cost model gave it 2.4 and 9.0 µs at the headline load.

It wins the median by 40% and the p99 by only 7%. Its rings overwrite each other, and a lost one costs five polls. Every
hand-over also goes through the home, which must see the record free before it can grant it, so it saturates sooner.

We did not take it. It would burn a core on every host. A paused granter would stop a 32nd of all domains, held or not,
where a paused peer of ours stops those that it holds or is handed. And a peer's intent would live in another process's
private queue, and not in its own slot.
