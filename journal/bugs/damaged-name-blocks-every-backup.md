# damaged-name-blocks-every-backup

State: open.

Found by a model that tested the operator's tools. The release has it too.

**How it showed.** One bit of one name was flipped. Other domains went on working, but no backup could be made before the restore that would mend it.

**Cause.** The backup listed the catalogue with no place for damage.

**What was tried.** The backup asked the restore's own salvager where such a domain lay, and copied it whole, raw and unlocked. That passed the test, but [halved a transaction](damaged-name-halves-transaction-in-backup.md), and was undone.
A sound way must either refuse while any record promises something, or copy the deciders raw too. A refused backup is the lesser harm.

The two could not be compiled together at first, which showed that the library had two different structs called `Testimony` in one namespace. One is now `StoredBounds`.

**Test.** `test_damaged_name_blocks_every_backup`, an expected failure.
