# stray-server-splits-clients

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** An operator ran `init` and a plain `serve` at a mirror's address. New clients took whichever server answered first: 17 of 20
commands ran beside a lock's holder.

**Cause.** A client that did not know the region's format number learnt it from the first welcome.

**Fix.** Redirects and refusals carry the format number, in a field that was zero. A client holds a welcome until most of the URL's addresses give the
same number. Later links know the number, and wait for nobody. The number alone does not do for a lone server among mirrors, which may have an old
copy of the same region. A mirror with no file likewise asks both others, and checks that each is the mirror that it should be.

**Test.** `test_stray_server_splits_clients` and `test_a_lone_server_with_an_old_copy_of_the_region_is_not_believed` in
`tests/bugs/test_mirror_clients.py`. `WordClient.ASilentOrForeignMirrorIsPassedOver` had asserted the bug, that one address of three is enough, and
now gives the server two.

**Cost.** A new client must reach two of stripe 0's addresses, or name only one.

**Rejected.** Believing a mirrors' leader after a short wait for the others. It keeps a client that reaches only the leader working, but lets a pause
choose the region.
