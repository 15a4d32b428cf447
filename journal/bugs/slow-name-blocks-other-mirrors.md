# slow-name-blocks-other-mirrors

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A dead mirror's name took five seconds to fail, and clients could not reach the other two by theirs.

**Cause.** Asio looks all of a context's names up on one thread, in turn. Mirrors dialled each other in the same way.

**Fix.** `src/platform/names.cpp` gives each name a thread, for clients and mirrors alike. Those who ask for one name at once share it, so a dead name has one thread however often it is dialled. The thread is detached, so no exit waits for a resolver.

**Test.** `test_slow_name_blocks_other_mirrors`.

**Cost.** A short-lived thread for each look-up. A number needs none.
