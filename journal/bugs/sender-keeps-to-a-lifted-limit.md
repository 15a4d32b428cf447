# sender-keeps-to-a-lifted-limit

State: fixed.

**Who found it.** A model that tested the fixes of rows.

**How it showed.** Three senders submitted to a column whose limit left one line to spare. After it had grown and lost its limit, they stayed at under 9,000 rows a second, while new senders reached 176,000.

**Cause.** A steward's bounce tells a sender the spare room, and nothing raised that again. [killed-submitter-empties-tight-column](killed-submitter-empties-tight-column.md) let it be as little as one line.

**Fix.** The sender forgets it each time that the column has taken 1,024 runs of that size. The steward checks every run, so safety never rested on it. In the tester's script the old senders now reach 224,000 to 274,000 rows a second, and new ones 249,000.

**Test.** `StewardsDrops.SenderKeepsToALiftedLimit`.

**Cost.** While the column stays tight, each sender has one more bounce in that period. One run on a crowded machine gave 3,900 rows a second there, against the tester's 4,950 before.

**Not chosen.** Forgetting at each change of epoch or extent, or after a second, needs more state for each column. Neither was run.
