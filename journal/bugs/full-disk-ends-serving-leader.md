# full-disk-ends-serving-leader

State: fixed.

Found by a model that tested the core.

**How it showed.** Four peers appended to one column until its tmpfs was full. Some ended their own lives, and lost unrelated locks.

**Cause.** Any error in a pass of the exchange ended the life, though a store that is refused for space leaves nothing in doubt.

**Fix.** Each place that takes new pages now answers for itself. A holder whose rows do not fit commits those before them and ends its hold; a parcel's intent is now noted after its rows are stored. A peer whose tables do not fit neither serves nor offers. A parcel that does not fit in its mailbox is treated as a damaged one: the sender ends the hold, and reads the verdict. Offers then pause for a second, and each peer meets `no_space` in a visit. A verdict that cannot be kept still ends the life, so that a successor copies it.

**Test.** `OffersOnAFullDisk.FullDiskEndsServingLeader` and its two neighbours, which refuse one chosen store. `test_full_disk_ends_serving_leader` has real processes, and shows the bug only by luck.

**Cost.** None.
