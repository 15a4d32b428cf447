# peer-with-no-descriptor-has-no-witness

State: open.

**Who found it.** A model that tested the operator's tools.

**How it showed.** A peer in a container ran out of descriptors, or gave up its rights, and confirmed 20 rows. It was killed, its `/dev/shm` went with it, and the region's disk went back. The next container appended with no notice.

**Cause.** `Visits::tell_state_folder_of_writes` opens the mark by its path at each round, and takes a failure for a missing mark.

**Why it is open.** It was found too late to test a fix, and no attempt was made. The descriptor could be kept from the join, and renewed at each visit that can open the mark.

**Test.** `test_peer_with_no_descriptor_has_no_witness` is an expected failure, for the rights. The lack of descriptors has none.
