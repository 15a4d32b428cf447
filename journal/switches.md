# The switches that are off by default

Each has a comment where it is declared, with what it gains, why it is off and when to turn it on. No optimisation is hidden behind a switch: those that lost were
deleted, and `bench/alternatives` keeps their patches. What is left trades safety or information for something else. Nothing was measured anew for this page.

| Switch | What it gains | Why it is off | The record |
|---|---|---|---|
| `serve --memory` | 4.3 to 4.6 M accesses a second, against 3.0 to 3.4 M | A power loss takes confirmed writes | [server-store.md](server-store.md) |
| `check --no-rows` | 490 ms against 626 by path; 1,825 against 2,184 through a server | Damaged rows go unseen | [command-times.md](command-times.md) |
| `backup --no-locks` | No seat, no right to write, no pause of writers. Not measured | It never ends under load | [backup.md](backup.md) |
| `serve --moved` | No restore after a move. Not measured | Nothing can tell the last copy from an older one, so the operator has to say | [latest-copy.md](latest-copy.md) has the marks that it overrides |
| `serve --unmirrored` | Two machines fewer | A lone machine that goes back with all of its marks repeats epochs | The same |
| `init --force`, `overwrite` | A new table at a path in use | It destroys the data | |
| `skip_damage`, `cat --skip-damaged` | The rows after a damaged one | A reader would miss rows unawares | |
| `OnDirty::mark_clean`, `append --mark-clean` | Later owners do not recover again. Not measured | The lock may guard more than the rows | [columns.md](columns.md) |
| `run --mark-clean` | The same | A command can succeed without having recovered | |
| `run --allow-sudo` | An ordinary user's command can use setuid and setgid programs | Such work cannot be frozen, so a dead machine's lock waits for an operator | [proving-that-a-job-ended.md](proving-that-a-job-ended.md) |
| `run --pid-namespace` | The job dies with its keeper, with no peer and no cgroup | The command sees other process numbers, cannot signal other programs, and cannot use `sudo` | [proving-that-a-job-ended.md](proving-that-a-job-ended.md) |
| `metrics --no-domains` | A fixed number of series. Not measured | An alert cannot name a domain | |
| `fence_command` | A silent host's domains are reclaimed with no operator. Not measured | Only the site knows how to cut a host off | [direct.md](direct.md) has why a fence is needed |
| `never_rejoin` | A revocation is final, and its reason stays | The table is useless afterwards | [run-command.md](run-command.md) |
| The benchmark's `--consume`, `--retain` and `--durable` | A load more like a service's | A short run would time the consumer or the disk too | |
| The benchmark's `--direct` | 1.4 M rows a second against 1 M | This machine's coherent caches hide a missing flush | [baseline.md](baseline.md) |
| `fablock-nats --stream-per-host` | A p99 of 57 ms against 502 on separate machines, in a review's runs | No column is then shared between hosts | [baseline.md](baseline.md) |
| The benchmark's `--allow-lost-parts` | A report though a machine was destroyed | That machine's calls go unchecked | |
| The audit's `--quiet-machine` | Limits are judged in real time | A busy machine misses them | [audit.md](audit.md) |

Flags that only choose an output or name an input, such as `--json`, `--all`, `--lines` and `--nonblock`, gain and risk nothing. Their help says what they do.
