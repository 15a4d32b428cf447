# A restore drops writes that are known to be missing

A server refused its old disk, or two mirrors had lost theirs, and `restore` still exited with 0 and listed nothing. So did a restore by path of a file that its mark had refused.
The restore asked only for damage, and compared the stripes' revocations. It now asks each server and mark what it knows: see [accepting losses](../accepting-losses.md#what-is-a-loss).

Three smaller faults were found with it:

- A flipped bit in the padding of a dataset block's header was never mended. The restore summed a header that it had encoded anew, and a reader the stored bytes. It now asks the reader's own function.
- The losses of an interrupted restore were kept under the table's id, so a sound copy in the file's place inherited them. The file now names its list in its stamp. Through a URL the list still goes by the id.
- A killed writer's last row counted as a loss by path, even in a file that had every write.

The tests are in `tests/bugs/test_accepted_losses.py`.
