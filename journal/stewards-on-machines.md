# Stewards on separate machines

## The questions

On one machine the peers, the servers and the disk compete, and a packet costs a few microseconds. So a 32-core run cannot say:

1. What is the p99 of the headline load with stewards, when the mirrors are 2 ms apart and each has its own disk, beside the released code and NATS?
2. What fills first with 256 and 1,024 peers: a leader's packets, its rows, or a host's two cores? On one machine 256 peers run out of cores before anything else.
3. Do longer ticks and rarer heartbeats reach the large targets, or must a host's peers share a link?

The targets are stated for 32 hosts of 2 cores and 12 servers of 4, and the second question is about that very ratio. So that is the smallest cluster that answers them.

## The first run

It had stage 2's code with rarer heartbeats, and runs of 10 s. Packets filled a leader at 88,000 a second, and checkpoints filled the disks. So the next question is whether a relay on each host brings 256 and 1,024 peers within their targets, and where the headline's 20 ms go.

## The third run

Does the steward's own thread, its start without a sender, and the rarer word that a server is working end the collapses? Which stripes and ticks suit each load?

## The fourth run

Every row of the targets, with three seeds where the load is held, beside the released code and NATS.
