# flipped-bit-drops-committed-row

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A holder committed a row and was killed, and one bit of a tag in the domain's record was flipped. The next owner took
the commit for a torn write and dropped the row. No call and no `check` said anything.

**Cause.** Any mix of tags read as an unfinished write. [The note on damage](../damage.md) had called the two undecidable. That holds for a
whole word, but not for one bit: a write changes both the half's number and the sequence number, so one tear's tags are at least two bits apart.

**Fix.** Seven equal tags and an eighth that is one bit away read as a whole write, once they have been seen twice and the checksums agree.
`check` names the tag.

Two tears in a row could imitate that, since both fill the same half. It would not be harmless: an heir could enter on a write whose last
word was still to land. So a write over mixed tags picks one at an even distance from the newest. That doubles each step, and the line
would have been `corrupt` after 16 cuts in a row instead of 32.

| Option | Verdict |
|---|---|
| Accept 16 | It narrows a stated limit, and fails a test of 30 |
| Allow a spread of 63 | By counting tags, twice as many garbage words would pass for a tear, and those drop rows in silence |
| **Past the spread, reuse a tag that has been overwritten** | Chosen. There are 15 such tags and only 8 words, so the limit is gone altogether |

Slots keep the old reading. Their writes also choose a parity, which leaves too few tags, and the protocol already survives a slot that goes back.

**Tests.** `CellTest.FlippedBitDropsCommittedRow` flips each of the 512 bits through a whole turn of the sequence numbers.
`CellTest.NeverTakesWritesThatAreCutShortForAFlippedBitHoweverMany` cuts 200 writes in a row, each in the shape of a flip.

**Cost.** None on a whole line. A record that format 2 left torn twice, in seven words and one, could read as whole; it would still have to
pass both checksums.

**What is left.** Several damaged bits in one word's tag can still look like a tear, and a whole word that goes back is byte for byte one.
