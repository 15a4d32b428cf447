# What was added to stewards-on-machines.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

Each peer beat every 25 ms on stripe 0, which for 1,024 is 41,000 durable writes a second. One number, the crowd factor, now stretches the beats, the counts, the wait before a peer calls other mirrors, and the server's word that it is working.

## The questions of stage 4

On four cores of one machine, 128 peers reproduce the lost leads. But there the peers starve too, and a packet is cheap. With trace lines in the servers, the stewards and the senders, the 44 machines must say:

1. Why does each leader go, and what are the 36 MB/s that each host receives in overload, nine times what it sends in rows?
2. Where do a failover's milliseconds go, when every handshake and packet crosses a tunnel?
3. Which of the senders' tick, the steward's looks and the gap between entries sets the headline's wait?

A second sitting asks whether leaders now keep their leads under the large loads and 1,024 peers, and what is left of each failover.
The last takes the final figures for every target, in turn with the released code and NATS.

overload.md answers the first half of the first question, and failover.md the second. We did not find out what the hosts' bytes were; the meter adds both directions.

None of the three settings of the third question sets the wait. These are single runs of 6 s, at a steal of 7 to 12%.

| Tick; gap between entries; the steward's looks | p50 / p99 |
|---|---|
| 8; as usual; as usual | 25 / 89 |
| 8; 2; 2 | 30 / 87 |
| 4; 2; 1 | 25 / 81 |

The leader's machine seems to. With the defaults, an entry committed in 2.5 ms on the best stripe, and senders heard from it after 7 to 8. Leaders that lost half a core to steal took 7 to 11 ms to commit, and senders heard from the worst after 20 or more.
We had guessed that most of the median was ticks and polls.

## The final sitting

The table has the results of commit e9a9ce6a, which lacks the later work on the large load's start. We did not place the leaders. No run that reached its audit had a wrong answer.

| Run | Also |
|---|---|
| Headline, seeds 1 to 3 | Hosts' steal 5.3, 12.8, 7.5%. Longest waits 186, 682, 157. First seconds' p99s 483, 470, 237 |
| The released code | Seed 1 had a steal of 6.7%. Its servers refused to start seeds 2 and 3 as rollbacks, probably because our script gave them the same unused region again |
| Faults, 22 s with all of them in turn | Steal 4.9, 7.2, 6.7%. Only the 32 killed peers were revoked. Seconds with no fault had longest waits of 65 to 265 |
| Large at 2 M/s | From the third second on, 1.8 to 2.2 M rows a second were committed, but the longest wait kept growing. Mirrors took the lead 13 times on 12 stripes, counting the start and the shutdown |
| Large at 4 M/s | 18 times, counted the same way |
| 1,024 peers | They started in 39 s, and committed about 400,000 a second from the fourth second on. 6 times on 4 stripes |

There was no time for further seeds of the other rows, or for the rivals under them.
