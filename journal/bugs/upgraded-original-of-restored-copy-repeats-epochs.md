# upgraded-original-of-restored-copy-repeats-epochs

State: open.

Found by a model that tested the fixes of moved copies.

**How it showed.** Format 2 restored a plain copy of a region in its place. That was upgraded and used. The original then came back, and granted epoch 10 after 2^40.

**Cause.** Both have restore number 0 and one pool id, so only their counts are compared, and those had parted.

**Not fixed.** A number at the upgrade stopped this, and [let an old copy in](looked-at-old-copy-outranks-live-file.md), so it was taken out again. Refusing every file of format 2 beside a mark of format 3 would also refuse an upgrade that was killed between the mark and the file.
What is left to try: the upgrade notes the table's epoch floor in the mark, and a file with a lower one is refused.

**Test.** `test_upgraded_original_of_restored_copy_repeats_epochs` is an expected failure.
