# One address for each machine

## The problem

A cluster had to grow from six servers to twelve while it ran. Mirrors can move, but everything around them was fixed at a process's start:

- Each stripe had its own port, so a URL for 24 stripes had 72 addresses, and every move outdated it.
- Each stripe had its own socket threads, and a trunk ran on those of whichever stripe's port it had called. So all stripes had to stop before any could be destroyed.
- The command line said what a process held. A machine from which one stripe had left [could not restart](bugs/moved-stripe-blocks-restart.md).

## What it gained

These runs had three processes on one crowded 32-core machine, with TLS, no stewards and a network namespace of their own. The counts are sound, and the times are not given since the load was about 75.
Each figure is the median of five.

| | Before, 12 stripes | A port for each, 12 | One address, 12 | One address, 24 |
|---|---|---|---|---|
| Addresses in the URL | 36 | 36 | 3 | 3 |
| A process's threads for sockets | 204 | 45 | 45 | 57 |
| Connections that `fablock ls` opens | 17 | 6 | 6 | 6 |
| Connections that `fablock status` opens | 78 | 84 | 18 | 18 |
| Connections opened in 3 idle seconds | 0 | 0 | 0 | 0 |

The threads are the shared sockets' gain alone, and `status` is that of one listing for each machine. `ls` took 6 or 17 in both builds with a port for each stripe, by whether its trunks' hellos came back in time.
With no secret, `ls` opened 37 in all three cases, so learning the stripes costs no connection. **Throughput and waits were not measured here.**

## Decisions

### Who takes a connection

| Option | Verdict |
|---|---|
| Every stripe keeps its acceptor and threads, and passes on what is not its own | A stripe could never leave, since others' sockets would live on its threads |
| Every connection becomes a lane, as in a trunk | One more copy and lock for the mirrors' entries, and clients with no secret have no trunk |
| **A reception reads the first message, and hands the connection itself to that stripe** | Chosen. After that, the path of a message is what it was |

The socket threads then belong to the process and outlive any stripe. Each reaches a stripe only through its loop's *gate*, a counter that `stop()` closes. That costs two atomic operations for a packet, and replaced the rule that all stripes stop together.

A mirror's first message is one byte, and an earlier release refuses anything longer. Its second is always a report, which has the stripe. So the reception waits for that, and the wire between mirrors did not change.

### How a client finds a stripe

| Option | Verdict |
|---|---|
| Ask for a map before the first attach | A handshake and a round trip more for every opening, also of lone servers and in the simulator |
| Put the map in the welcome | A first message has at most 1,024 bytes |
| **The welcome gives only the number of stripes. A machine that lacks a stripe redirects the attach, with the three addresses** | Chosen. The client keeps no map, and a hint is one more address for the search that it already had |

So the rules for believing a server are unchanged: the first welcome needs most of the URL's addresses to give the same region, and a redirect counts as it always has.
The price is that **an opening needs two of three machines in its URL**, also after one has been drained.

A client that was idle while all of a stripe's mirrors moved, and whose old machines are gone, asks every machine that it knows after 500 ms. Clusters with a port for each stripe never do, since another stripe's port used to refuse.

A leader used to close every connection after a move, so that clients would see the new addresses in a welcome. Now it sends them a notice. Clients of format 5 are still closed out.

### Remembered positions

The design said to key them by region and stripe, since a move would hide a rollback. That turned out to be half done: there are two records, and one goes by the mirrors' founding, which no move changes.
The other goes by the URL, which no longer changes with moves either. It stays, because only it may stop a stripe, and [a clone must not stop its original](clients-remember.md#what-a-record-is-about).
What did need mending: stripes with the same three addresses would have shared one file and overwritten each other's line.

### What a machine remembers

| Option | Verdict |
|---|---|
| Nothing. It asks the others at each start | After a power cut nobody knows, and the machines in its command may be gone |
| A file beside the region's | It would not travel with a copy or go back with a snapshot, and a stranger could plant one |
| **A roster in the region's file** | Chosen. It lies in the hole that version 1 left, so no length or offset changed |

A cluster that has never grown writes no roster and sends no gossip, so today's recipes run as they did. With its disk a machine loses its roster, and the others then say what it held. Only its preferred leaders are forgotten.

Machines push their atlas to all others at each change, until each has answered. That is up to 132 short calls for a move among 12 machines, and none when nothing changes. Polling was rejected for its idle handshakes.

### When a machine lets go

The first version stopped and erased a mirror as soon as the atlas named a placed heir. But a clone of a machine has the original's addresses in its roster, and its gossip could have erased live mirrors.
Now a hint never stops a mirror that takes part, and the mirror itself must agree that the heir's start outranks its own. A clone can still spoil hints, so the manual says to give it another secret.

A mirror that was replaced by hand is not erased, since its heir may still be empty. It is only left out at the next start, and erased then if the cluster has grown.

## Wrong guesses

- We thought that the others would always tell a returning machine. They give up on one that has been drained, so it kept its stale mirrors for good. Now a machine asks once none of its mirrors takes part.
- We began to give the steward a door for each stripe. The reception can route the one door by its attach, like any other connection.
- `restore` took a URL of one address for a lone server, and would have closed every stripe before it asked for `--above`. It now asks the server.

## Not done

- The simulator has no machines, so hints and rosters are tested only on real sockets.
- The metrics of a stripe that has left stay on the machine's page until it restarts.

## Changed tests

| Test | Change |
|---|---|
| The fixtures in `echo.hpp`, `sockets_test.cpp`, `old_trunk_test.cpp`, `steward_door_test.cpp`, `trunk_test.cpp`, `threaded_loop_test.cpp` and `exposure_test.cpp` | They make a `Reception` beside their `Sockets`, or use its names. No assertion changed |
| `test_sizes.py` | `serve --join` and `--advertise` are among the options that know no sizes, like `--cluster` |
