# peer-with-no-descriptor-has-no-witness

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** A peer in a container ran out of descriptors, or gave up its rights, and confirmed 20 rows. It was killed, its `/dev/shm` went with it, and the region's disk went back. The next container appended with no notice.

**Cause.** `Visits::tell_state_folder_of_writes` opens the mark by its path at each round, and takes a failure for a missing mark.

**Fix.** A peer opens those marks as it joins, and keeps them open. Each round still tries the path, so that a mark which has been made anew takes over.

**Test.** `test_peer_with_no_descriptor_has_no_witness`, for the rights and for the descriptors.

**Cost.** One descriptor for each table on a disk, or two if the file is shared. A round makes the same opening as before.
