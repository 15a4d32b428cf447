# full-restored-column-overwrites-confirmed-rows

State: fixed.

**Who found it.** A model that tested the core with a record. It first saw sources reopen at old offsets, in 3 of 48 columns after one loss of power.

**How it showed.** A restore had left a column's first row damaged. With no further fault, appends filled the column to its last line, and it then counted as empty. 1,000 rows were confirmed into 256 lines, and a read gave none of them.

**Cause.** A restore's gap is a multiple of the ring, so a full ring and an empty one both have a multiple of it between head and tail. `lines_used()` told them apart by the header at the head, and took a damaged one for no row.

**Fix.** A gap is a whole number of strides, which are far longer than the ring. So a remainder of exactly one ring means full, whatever the header says. The header is still asked for any other multiple.

**Test.** `test_full_restored_column_overwrites_confirmed_rows`.

**Cost.** None.

**Not chosen.** Counting every doubt as full, as a steward does, would make an empty restored column refuse its first row.
