# append-after-death-reads-every-record

State: partly fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A holder dies in a column that has shared a row with others, or comes from an older format. The next append reads every domain's record, which takes 0.8 s for 262,144.

**Cause.** Damage may blank the header of a promised row, which names its decider. A blank line at the tail is also the usual state, so every repair asked every domain.

| Option | Verdict |
|---|---|
| Name the decider in the column's own lines | The head line has one spare bit, and an index needs 21. The other line is written by the catalogue's owner |
| Have the sweep deliver the promises of the dead | Not built. The sweep would need the catalogue's lock, and a repair can come before it |
| Search only in large tables | Not built. The simulator's small tables would never take the new path |
| **Say in the column's record that a promise may stand** | Chosen. Columns on other stripes than the decider's did so already |

**Fix.** Every column but the decider is put in the phase *writing* before the commit. A column with no phase asks nobody, and one with an intact header asks the decider that it names. The spare bit says that a column's writers follow this rule.
The case's append took 6 ms among 250,000 domains.

**What is left.** The search is still made once for a column from an older format, and if the writer died in a shared row whose header is missing.

**Test.** `test_append_after_death_reads_every_record`. `test_append_after_death_in_shared_row_reads_every_record` is an expected failure for the missing header. It counts the traffic, which is 68 bytes for each domain.

**Cost.** A row for several columns writes one more line for each column on the decider's stripe but the decider. It takes no more round trips.
