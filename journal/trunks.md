# Trunks

## The problem

Every link had its own socket and its own TLS. A peer on 12 stripes had up to 50 sockets, and 256 peers took 34 to 48 s to start on 44 machines.
[A change of leader with no notice](hand-overs-in-a-crowd.md#what-is-left) cost 1.3 to 3 s in the simulator, nearly all of it handshakes.

The [relay](relay.md) shared packets but not TLS, so a server still decrypted, queued, woke its core and encrypted once for each peer in a tick. At 250,000 rows a second that took 0.35 to 0.39 cores of a leader.

## What it gained

These runs had real processes with TLS, three mirrors in memory, and a network namespace of their own. **The machine was crowded,** at a load of about 80 on 32 cores, so the counts are sound and the waits are rough.

| | Before | After |
|---|---|---|
| Sockets of a peer that only submits, on 12 stripes in 3 processes | 38 | 6 |
| Its threads | 23 | 23 |
| Connections opened while 64 peers start on one stripe | 688, 691, 693 | 396 each time, which includes those to followers |
| Connections opened in the 2 s after the leader is killed | 547, 601, 737 | 31, 75, 80 |
| The longest wait in those runs, ms | 563, 695, 968 | 62, 184, 185 |
| The servers' time in handshakes, for 32 peers on 3 stripes, s | 1.48, 2.63 | 0.83, 1.00 |

The later build also had other work on failovers, so only the counts are the trunks' alone. In two pairs of runs with one relay, the socket threads' time showed no gain above the noise.

On three server machines, with 256 peers behind 32 relays and 250,000 rows a second for each stripe, there is one run after and two before. That build had a shorter step and rarer beats too, so **no row of this table is the trunks' alone.**

| The median machine | Before | After |
|---|---|---|
| A server's socket threads, cores | 0.35, 0.39 | 0.23 |
| Its packets a second | 9,600, 10,200 | 10,000 |
| A host's packets a second, for each server | 266, 278 | 190 |
| Until the peers were ready, s | 17.7, 21.5 | 9.9 |

Of a host's 190 packets, 166 are one each way for each tick of 12 ms. So only a longer tick can now save many. **A lock's round trip in overload was not timed,** and the aim of 20 ms is open.

## Decisions

### What a lane carries

| Option | Verdict |
|---|---|
| Bytes, as the relay's lanes did | Each end would frame every lane a second time, and need credit both ways |
| **Whole messages, inside an ordinary connection** | Chosen. A trunk reuses the greeting, TLS, the limits on strangers and the moves between threads. A lane opens with its attach, so it is never a stranger. Replies need no credit, since a caller gets only what it asked for |
| The same, dealt out by a core | It would have run in the simulator. But one stripe's core would have copied the traffic of all the others in its process |

The socket's thread deals the pieces out, and gives each stripe one step for the whole packet. The answers then share a packet with no timer, where the old trunk waited up to 3 ms for its lanes.
Only a packet with parcels for several stripes still sets that timer. With 8 peers and 6 stripes in one run each, the relay got 1.41 packets for each that it sent without that wait, and 1.00 with it.

### Which two trunks

The design had one for parcels and bulk data, and one for the rest. We built **one for each loop of tasks**: heartbeats and revocations on the urgent one, and all else on the other.
A main stream carries long reads and writes too, so it would have held up beats. And its answers would have arrived on the wrong thread, which costs a wake-up for each round trip of a lock.
The price is that with no relay, a lock's request can be behind its own process's parcels on the wire. The server's core still takes it first.

### Only with a secret

A server with no secret is on loopback, where a connection needs no handshake. So there each link keeps its socket, and only a relay has a trunk. That path has to stay anyway, for stewards and for a rolling upgrade.

It also means that **the simulator and most fault tests never meet a trunk,** since they have no secret, and some 38 files of tests cut or count single connections. We ran the server's 189 tests once with a secret in the environment.
Fourteen failed. Those that we read had a client of their own with no secret, or expected the lack of one, and one has a pending cancellation while it reads the secret's file. Trunks in the simulator are the next step.

### When a trunk is given up

A link that hears nothing for 100 ms calls again, and a new lane on a dead connection would not help it. So a trunk that has owed an answer for that long gets no new lanes, and another is dialled beside it.
A slow server looks the same, which we take to be why a failover still opened up to 80 connections.

A relay had the same 100 ms at first, and was seen with five or six trunks to three processes. Lanes never move, so such a host sends twice the packets from then on.
It now waits 500 ms, and dials at its start, before a crowd of lanes can each dial another port of one process. That was not measured again. Lanes that are split still stay so until they next reconnect.

### The relay has the secret

| Option | Verdict |
|---|---|
| A peer's whole trunk inside a lane of the old relay | No change for operators, but the server's cost for each peer stays |
| Plain bytes between a peer and the relay | Any process of that user could write, with no key |
| **TLS on both legs** | Chosen. It is the same code twice. A peer has one socket and one write for all its stripes, and a server one record for a host |

A peer goes back to a relay between two requests, so nothing is sent twice. It does so only once the relay has answered a hello, and so a paused relay costs nothing after the first 300 ms or so.

### Classes

A round of the core takes everything of mirrors, stewards, beats and revocations, then up to 32 arrivals of main streams and 8 of parcels. Parcels used to share the queue of main streams.
A lock's write still waits behind the steward's passes in the log, and with them while a checkpoint is behind.

## Not done

[One address for each machine](one-address.md) has since dealt with the first two.

- Mirrors still call each other at each stripe's own port, and `--cluster` refuses an address twice. So one port is enough for clients, and not yet for servers.
- A process's stripes still have their own threads, and a trunk's bytes are all decrypted by those of the port that it called.
- Each pool has its own trunks, so a process that opens a region twice as `independent` has four.

## Changed tests

| Test | Change |
|---|---|
| `Trunks.*` | They moved to `old_trunk_test.cpp`, and hold the server to a relay of format 5 as before |
| `Trunks.NoBytesFromAServerHarmARelayOrLeaveAClientBehind` | The old relay is gone. `BadServer.HarmsNoRelayAndLeavesNoClientBehind` does the same to the new one |
| `Relay.ThatBreaksTheRulesIsDroppedAndHarmsNobody` | It speaks the old trunk, so it moved there too. That server has no secret, so each random caller now ends its own side where it had been refused for its greeting |
| `Relay.CarriesManyClientsOnOneConnectionThoughOneStopsReading` | A trunk's task always reads, so the test now stalls that client's whole loop. It no longer tries again until it passes, and allows one more trunk for a slow machine |
| `Relay.IsDoneWithoutOnceItHasEndedOrStopped` | Its caller calls again after a failure, as a link does. It also checks that the relay was not used |
| `Relay.RefusesAPathAndASecondOfItsKind` | It passes a secret |
| `RelayProcess.CostsNoRow…` | It no longer makes new peers until a pair is relayed, since peers now come back |
| `test_stranger_on_lone_servers_port_is_told_nothing` | Its stranger speaks the new trunk. What it must not hear is the same |
| `ThreadedLoop.RunsAChain…`, `sockets_test.cpp` | New names only |
| `test_sizes.py` | `fablock key` is among the commands that open no region |
