# A hand-over in a crowd

**The problem.** With 256 senders, rows had waited 1.3 to 5.5 s after a change of leader, on one machine and on 44. Nobody had traced that. The target for a leader that is stopped on purpose is a longest wait of 150 ms.

## How it was traced

The simulator showed nothing at first: 256 senders lost a killed leader with a wait of 100 ms. It charged 2 µs for a message and nothing for a connection. Real processes could not stand in, since 256 peers did not even start on a share of a crowded machine.
A run of 64 real peers with TLS gave the hint. They opened 257 connections during the notice, and 200 more just after the move, and rows waited 414 ms where 120 was usual.

So the simulator's servers now take `message_time` and `handshake_time`. The scene below has 256 senders of 125 rows a second, 32 columns and one stripe, which also takes all the heartbeats. Its servers have one core, and are 2 ms apart.
A handshake costs 0.5 ms. A message costs 8 or 15 µs, which keeps the leader about 45% or 80% busy. These costs are estimates, and every figure is from one seed. With no fault, the longest wait is 32 ms or 48 to 64.

## The causes

A peer has four busy links to that stripe and an idle one, so 256 peers need over 1,000 handshakes.

1. **The notice was too short.** It assumed 4,000 handshakes a second. The leader then stopped taking entries, and waited for a successor that was still shaking hands.
2. **Such a hand-over failed, and began again.** The leader gave up after 140 ms, and gave notice for the other follower, which cost another 1,000 handshakes. One stop held up every row four times, and had still not moved the lead after 2 s.
3. **Every sender answered a new leader with a strict poll.** That needs the idle link, so the new leader got 256 more handshakes just as it had the most to do.
4. **The old steward left 300 ms after the move,** which in the real run was 10 ms after the new one had begun to stand by.

## The changes

The table gives the longest wait in ms, and the connections that the senders opened, for a leader that is stopped on purpose.

| Code | 45% busy | 80% busy |
|---|---|---|
| Before | 264, four times, and no move in 2.2 s; 4,932 | 432, at the third try; 3,193 |
| Only: no strict poll for a new leader | The same | 312, at the third try; 2,969 |
| Only: a notice of 1 ms for each link | 320; 1,278 | 488; 1,280 |
| Both, and the old steward stays longer by the notice | **104**; 1,028 | 304; 1,182 |
| And the notice goes on while the successor lags, up to 1.5 s | 104; 1,028 | Not run |
| That with the old, short notice | 104; 1,035 | Not run |

The longer stay of the old steward gained about 100 ms while the strict polls remained, and nothing that could be measured without them.
The last two rows show that either rule for the notice is enough in the simulator. Both stay. A real server shakes hands on threads of their own, so it may keep up with its leader while its clients still wait. And no fixed estimate fits every machine.
`CrowdedHandOver.WaitsForTheHandshakesAndCausesNoMore` fails without the rule for a lagging successor (401 ms and 777 connections), and with the strict poll (140 ms and 108).

Since trunks, the first rule gives [at most 200 ms](slow-leaders.md#in-overload-and-with-cheaper-leads).

**The target is met at 45% and missed at 80%.** There the new leader needs about 250 ms to welcome 1,000 links and to answer what they had queued. The office's move then takes a dozen round trips through the same queue.

## What is left

A change of leader with no notice is still slow. A killed leader costs 1.3 to 1.4 s in this scene, with about 8,000 connections, since each link calls both followers and calls again while they are busy. A leader that stalls for 100 ms in every 120 cost 2.7 to 3.0 s at 80%, because the followers elected another before it had decided anything.
The old rule for a sick leader gave no notice either, and that was the one logged case of a wait of 5 s. Fewer connections for each peer, and connections to the followers that stay open, are the remedies.

**A wait of 5 s itself was not reproduced.** Both sightings ran with a sketch in which a bounced row stayed with the office for exactly 5 s, and in which a lost parcel was sent again 4 s after a change of leader. Either may have added to the storm. The server also drops a connection that has said nothing for 5 s, and takes only 512 such connections at a time, which the simulator does not model.

## Wrong guesses

| Guess | What showed otherwise |
|---|---|
| A new steward cannot take some column, whose rows then bounce for 5 s | In 36 simulated changes of leader with 20 senders and 200 columns, no column was found occupied and no sender took a lock |
| The old steward's resignation, which may take 5 s | A steward that has lost the lead does not resign |
| Moving the office at once would overlap the two waits | It gave 104 ms for 104, and 344 for 304 |
| Putting off the strict poll of a timed resend would save more | It changed nothing |

## Changed tests

`CrowdedFailover.ThatIsPlannedCostsEachLinkOneCall` counts its calls with a function that has moved to `BusyStripe`. Its limits are the same.
