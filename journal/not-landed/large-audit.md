# The promises under the large load

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

`scripts/audit` records only a few thousand calls a second through servers, so it cannot say whether the promises hold for 256 peers and 65,536 columns at full speed.
A model that wrote none of the code built a faster recorder and judge from the manual and the public headers. The manual has the result.
The recorder was written for this one check, and is not in the repository.

## The method

Each process writes a line to a mapped file before each call and completes it afterwards, so a kill loses nothing. A row names its sender and call, and the rest of its bytes follow from those.
At the end, new peers lock every column and read all its rows. The judge then alters the record in 28 ways, at least one for each check, and each must be rejected by that check.

Of the 256 peers, 186 only submit rows of 64 bytes. Another 62 mix in rows of up to 70 KB, groups of rows, `submit_all`, appends with short deadlines, flushes, reads and locks. Two lock columns and append under the guard.
Six take turns on two plain domains, and are killed, or stopped and revoked, between two writes. A sender has at most 4,000 rows on their way, or 1,500 in the last two runs through mirrors, so the waits leave out any backlog before `submit`.

Leases were 50 ms on memory and 500 ms through mirrors, and 2 s for the six. The mirrors had two stripes, kept their files in memory, and spoke to each other through a proxy that could cut them off.

## Every run

No run showed a loss or a wrong answer.

| Commit | Back end | Seconds | Faults | Rows | Rows a second | p99 | Longest wait | Remarks |
|---|---|---|---|---|---|---|---|---|
| 1059c301 | Memory | 8 | 13 | 16.7 M | 1,990,000 | 3.1 s | 6.1 s | The script failed to find the stewards, so no fault was aimed at one |
| e9a9ce6a | Memory | 20 | 29 | 46.2 M | 2,270,000 | 3.4 s | 8.8 s | The same |
| 0de14b63 | Memory | 20 | 40 | 51.8 M | 2,550,000 | 3.7 s | 11.3 s | |
| 1059c301 | Mirrors | 16 | 11 | 12.1 M | 496,000 | 13.4 s | 25.7 s | 250 peers, nearly all behind one relay. A mirror was cut off. It drained in 11.6 s |
| e9a9ce6a | Mirrors | 20 | 18 | 13.1 M | 580,000 | 7.7 s | 23.4 s | A mirror was cut off. It drained in 9.7 s |
| 0de14b63 | Mirrors | 19 | 13 | 3.2 M | 156,000 | 19.9 s | 31.8 s | No mirror was cut off. It had not drained after 15 s |

The runs on 0de14b63 were started while the test suite was running, though at a higher priority. So the fall from 580,000 to 156,000 may come from that, from the order of the faults, or from the code. It was not run again.
Faults were aimed at the last known leader, which under this load may have been out of date. `fablock check` passed on memory, and was not given time to finish through mirrors.

## Single columns fall far behind

On e9a9ce6a the longest waits were on a few busy columns, while other rows flowed. Through mirrors, the third busiest column was sent about 25,000 rows in each of three seconds, and confirmed 318, 885 and 1,122.
After the load it needed eight more seconds, at 10 to 30 grants a second, and a `lock` of it timed out after 10 s. On memory, the second busiest column confirmed 1,523 rows in a second in which 79,448 were sent.
A likely cause is that such a column has left its steward, and that hundreds of senders then queue for its lock. That was not traced.

## The question for separate machines

Does every confirmed row of the large load survive a real partition of a leader, the destruction of a leader's machine, and a loss of power on all three mirrors? One machine cannot drop unsynced writes.
Three servers and four hosts of 64 peers, with eight cores each, should answer it.

That run was not made in time.
