# The bytes of a row

A row of 64 bytes logged 144 to 240, and [one disk](one-disk.md) gave 1.3 to 1.5 million rows a second. The target is 2 million. A prototype with shared frames and a one-word record logged 76 to 137.
On separate machines a server's disk took only 250 to 360 MB/s, so bytes matter more there.

## The count

We saved the entries that leaders proposed under `fablock-bench --api submit`, and sorted their writes by size and shape. The machine was crowded, so passes were longer than on a quiet one, and more rows shared a column.

| Bytes for a row | 500,000/s on a stripe of 1,024 columns, which is a quarter of 2 M/s | 400,000/s on 65,536 columns |
|---|---|---|
| Columns of a pass, for each row | 0.26 | 0.65 |
| Its parcel, which is sent and not logged (calculated) | 80 at most | 80 |
| Frame | 128 | 128 |
| Records | 17 | 42 |
| Verdicts | 10 | 16 at most |
| Journal, seals and cursors | 5 | 14 |
| Addresses | 3 | 11 |
| Taking columns that had their first row | 0 | About 22 |
| **Logged, and sent to each follower** | **163** | **233** |

The headline load could not be held on that machine. [By calculation](stewards.md#the-roofline) it is like the second column. The data file takes the frame again, and [whatever a checkpoint rewrites](carries.md).

Of a frame's 128 bytes, 32 are zeros and about 14 repeat those of the last frame. Most of a record, of a verdict and of a line of the journal is zeros or repeats too.

## The options

| | Logged, in the two loads | In the data file | Processor time for a row |
|---|---|---|---|
| As it was | 163, 233 | 128 | |
| Shared frames, calculated from the same entries, with 6 bytes a row and 26 a frame | 119, 212 | 84, 107 | Less |
| LZ4 over each entry | 109, 140 | 128 | 170 to 270 ns, and 26 to 50 to expand |
| **The same with an acceleration of 4** | **111, 146** | 128 | 130 to 190 ns |
| With 8; with 16 | 116, 151; 126, 168 | 128 | 130 to 170 ns |
| Zstandard at level 1 | 92, 119 | 128 | 490 to 730 ns |

The benchmark's rows are noise behind an 8-byte id, so almost none of that gain is from the rows. Real rows will gain more.

**We chose LZ4, and did not build shared frames.** It logs fewer bytes than shared frames would, since it also gets the records, the verdicts and the journal. In the log and the file together it is 239 against 203 in the first load, and 274 against 319 in the second.
It is about 40 lines, the server still knows nothing of rows, and no stored frame changes.

Shared frames would change about 25 files. A position counts lines, and a row of 64 bytes fills its line, so nothing at its position could say where its frame begins. A read from a position, a truncation inside a frame, the search past damage,
a restore's survey, tokens and the backward walk of sources all rest on each row proving itself. Three other pieces of work were changing those files at the time.

**They would still gain, on top of LZ4.** They are the only way to shrink the data file, by a sixth to a third, and new blocks are the slowest thing that these disks do. That is the next step if a disk is still the limit.

## Choices within it

- **Only entries with a steward's writes are compressed.** Anybody else's are small. It also bounds what a log can stand for, since a peer that wrote zeros again and again could make a restart replay 250 times the log's length.
- **The leader compresses, and not the steward.** So the clients need no new library, and the wire to them is unchanged. The price is about 0.15 µs a row on the leader's one thread.
- **A difference from the line's old bytes** would make a record about 25 bytes. But recovery writes entries again over torn pages, so an entry must not depend on what is there.
- Compression comes before encryption, so somebody who watches the mirrors' links learns how well each entry compresses.

`fablock-passes` wrote one byte over and over, which would now log next to nothing. It writes noise in about the real proportion.
