# The server's seams

Work on the server's throughput changes how requests become entries and how reads are answered. A review of 0.3 counted 43 public methods in `Store`, for the log, the state machine, copying, scrubbing, salvage and space.
`FrontEnd` held the whole store. `Mirror` kept the founding and the recovery from two losses among its replication, in eight fields that three files changed. So each such change would have had to be checked against recovery.

| Was in | Is now | It has |
|---|---|---|
| `FrontEnd`'s `Store*` | `StripeView` | The label, the words, the state and the applied position, all constant |
| The same, and `Consensus` | `Pipeline` | `propose()`, and whether the log and the disks have room |
| `Store` | `CopySource`, `CopyTarget` | Two calls and three |
| `Store` | `Scrubber` | Three |
| `Store` | `Salvage` | Two |
| `Mirror` | `Founding` | [The rules](founding-and-losses.md) for a stripe's first start. It sends and saves nothing |
| `Mirror` | `LossRecovery` | Whether the log is lost, and the steps of a restore |
| The server's library | `sim/fake` | The disk, loop and marks in memory |

`test_the_servers_front_end_cannot_reach_its_store` follows the includes, and fails if the front end, the proposer or the answers reach `store.hpp`.

## Options

None of the losing ones was built.

| Question | Option | Verdict |
|---|---|---|
| How recovery reaches the store | Friends of the store's inside | No new interface, and so nothing would say what they rely on |
| | Each with state of its own, and a hook in the store | A checkpoint has to know that a copy is coming in, and a fault has to end one. Two owners of those flags would be worse than one |
| | `StoreMaintenance`, a list of what they may do | Chosen. The three are values with no state, and the store keeps its flags |
| The front end's view | An abstract class | A virtual call for each read, for the sake of one implementation |
| | A class that holds references | Chosen. `words()` and `state()` are now inline, where each was a call into the store |
| Proposing | One bare call | The review asked for that. But the front end refuses a write that would not fit before it is logged, and so has to ask for room and promise pages |

`StoreMaintenance` has 20 calls, which is not narrow. It is the honest size of what a wipe and a salvage do to a store, and nothing that serves clients includes it. One recovery call, `find_damage()`, is in the view, since a restore asks it as a client.

## Names

| Was | Is | The other of that name |
|---|---|---|
| `word::Server` | `StripeServer` | In `submit`, and in the simulator |
| `mirror::Servers` | `MirrorServers` | In the simulator |
| `Census` | `GroupReports` | In `lock` |
| `Roster` | `Incarnations` | In `membership` |
| `Witness`, `ServerMark` | `StripeMarks`, `FileMarks` | In `reclaim` and `restore` |
| `Pace` | `CheckpointPace` | In `lock` |
| `mirror::Mark` | `LogStatus` | The file beside a region |

## That nothing changed

`fablock-mirror-search --trace` prints every fault and everything that the mirrors say, with its simulated time. For seeds 1 to 25, with and without `--losses`, the output is the same byte for byte in 0.3, before the
store was split, and after. No time was measured on real processes.

| Search | Seeds | Writes | Violations |
|---|---|---:|---:|
| One loss | 1,400, from 100,000, 101,000, 110,000, 111,000 and 112,000 | 2.7 million | 0 |
| Two losses | 3,000, from 200,000, 213,000 and 214,000 | 2.0 million | 0. The stripe closed in 2,028 |

The eleven rules of the founding and of two losses that were moved or are new were each removed by `tests/mirror/remove_rules.py`, and a scripted test noticed each.
