# damaged-name-blocks-every-backup

State: fixed.

Found by a model that tested the operator's tools. The release has it too.

**How it showed.** One bit of one name was flipped. Other domains went on working, but no backup could be made before the restore that would mend it.

**Cause.** The backup listed the catalogue with no place for damage.

**Fix.** It asks the restore's own salvager where such a domain lies, and copies it as it copies any damaged one: whole, raw and unlocked. Nothing but the extent is believed, since a repair with a wrong origin would write. A vacant
entry that is damaged keeps its record, by which the restore knows it.

The two could not be compiled together at first, which showed that the library had two different structs called `Testimony` in one namespace. One is now `StoredBounds`.

**Test.** `test_damaged_name_blocks_every_backup`, for a name, a state and a vacant state.

**Cost.** None without damage.
