# Retention

What a user sees is in [retention.md](../docs/retention.md). The state lies in [the annex](annex.md).

## Who notes the time

| Option | Why not |
|---|---|
| A time in each frame | Every row pays, with a policy or not, and each writer's clock is trusted |
| Marker frames in the column | Every reader must skip them, and every append path must write them |
| Writers add marks to the annex | A change to each of the append paths, and again many clocks |
| **One peer, the timekeeper, notes the tails** | Chosen. Writers do nothing, and one clock counts at a time |

The timekeeper reads a tail and then its clock, so a mark can only be late. It adds the smaller of what its steady clock and its date show, and only across readings of one kernel.
Time that nobody can prove is not counted, so an outage across a reboot delays expiry.

Marks are sealed with the name of the clock. Without that, damage to the clock could start a second one, and the first one's marks would look old.

A column's 1,916 marks are thinned as they age. We guessed that the error would stay under 0.5% of a row's age. It was 0.59% after a day of one mark a second, and 1.0% after 30 days of two.

## Who makes room

An owner drops rows inside its commit, through the same `move_head` as any truncation. It drops an eighth of the limit, and 256 KiB at most, so that a drop is rare and short.

A steward drops in its pass. Sending the row back to take the lock would have moved a full column out of the office on every drop. Dropping in a side task would have made the row wait for it.

Writers cache the limit. The first version let them learn of it late, with the timekeeper trimming for them, and split every commit at one lap. That changed columns with no policy, and broke two tests.
Now `keep(bytes=)` raises the epoch as a growth does, which makes each writer look again.

The first version also had every heartbeat read a bell of its own. That one read shifted two timing tests. The flag now lies in the line that a heartbeat reads for backups.

## What the checks found

- A steward's head went back from 308 to 294. A sender's new floor made it move in again with the lines it had read at first.
- A row was refused with `column_full` by an owner whose life had ended. The next owner had moved the head further, so its own drop did nothing, and it kept its old idea of the head.
- Testers found three more. A transaction that was then refused had already dropped rows, so the checks of all its columns now come before any drop. Nulls of a wide type made a log that could never be packed. A read from the head failed nearly every time beside a steady writer.
- The timekeeper waited only 20 ms for a lock, so rows never expired where the lock always had a queue. Such a drop now waits on a task of its own.

[retention.pml](../spec/retention.pml) passed with 30.5 million states. CI runs a size with 5.5 million. Each of its four removals fails.
