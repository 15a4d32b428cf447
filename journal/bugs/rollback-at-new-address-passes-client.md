# rollback-at-new-address-passes-client

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A server's machine was rebuilt from its snapshot, and came back at another address. A client that had five later rows confirmed appended there, and was told nothing. Spelling the old address another way did the same.

**Cause.** A client's record was named after the text of the URL.

**Fix.** A client keeps a second record, which is named after the region, its restore number and the served file. The welcome now names that file. A server that lacks what this record has refuses that client, and goes on for the others. [Witnesses of a disk](../witnesses.md) says why.

**Test.** `test_rollback_at_new_address_passes_client`, `test_mirrors_that_go_back_are_known_under_other_names` and `test_a_client_that_knows_two_addresses_still_stops_the_stripe`.

**Cost.** Each reply that raises the position writes two lines in memory instead of one. The wire uses a spare byte of the attach, and four bytes of the welcome that were always zero, so earlier clients and servers work as before. A user who visits both a cloned machine and its original is refused by one of them until the clone is restored.

**What is left.** A stale copy of a lone server's file that is served elsewhere with `--moved` is believed, as the manual promises. A lone server of an earlier release does not name its file, and is checked by its address alone.
