# append-waits-for-large-sweep

State: partly fixed.

Found by a model that tested the release as a user.

**How it showed.** Among 262,144 domains, an append to a dead holder's column waited 800 ms, and a `lock` 50.

**Cause.** The sweep was only the smaller part. The column's repair read every record of the table, in case damage had hidden a row that another column had promised it.

**Fix.** A column's head line says that none of its rows has ever named a decider, until the first does. Such a column asks nobody. That alone gave 235 and 333 ms on a busy machine. With the sweep going by [footprints](../footprints.md) as well, two appends took 37 and 45 ms.

What is left: a column that has shared a row with others, or comes from an older format, still reads every record, once for each peer and death.
Marking each such row in the record would end that, but costs a write for each column and row, and an empty column does not keep the mark.

**Test.** `Footprint.AnAppendAfterADeathReadsNoOtherDomainsRecord`.

**Cost.** Opening a column reads one more line. A life's first shared row in a column takes one more round trip, unless it comes in the first hold since that opening.
