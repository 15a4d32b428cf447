# inherited-receipts-close-childs-file

State: fixed.

Found by a model that read bug reports on other systems.

**How it showed.** A program that had watched a `Receipts` became a daemon: it forked, closed every descriptor and opened its own files.
Dropping the inherited `Receipts` closed one of them.

**Cause.** Every other inherited handle checks for a fork before it is destroyed. The queue's `Beacon` did not.

**Fix.** A `Beacon` remembers its process. In a child it neither closes, writes nor reads its descriptor.

**Test.** `test_inherited_receipts_close_childs_file`. It costs nothing.
