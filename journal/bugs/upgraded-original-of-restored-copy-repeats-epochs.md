# upgraded-original-of-restored-copy-repeats-epochs

State: fixed.

Found by a model that tested the fixes of moved copies.

**How it showed.** Format 2 restored a plain copy of a region in its place. That was upgraded and used. The original then came back, and granted epoch 10 after 2^40.

**Cause.** Both have restore number 0 and one pool id, so only their counts are compared, and those had parted.

**Fix.** The marks name the file that they counted, which exposes the original under the copy's own marks. For an original that comes back with its folder, the upgrade notes the table's floors, and a file
with lower ones is refused. See [Copies that have parted](../latest-copy.md#copies-that-have-parted).

**What failed.** A number at the upgrade [let an old copy in](looked-at-old-copy-outranks-live-file.md). Refusing every file of format 2 beside a mark of format 3 would also refuse an upgrade that was killed between the mark and the file.

**Test.** `test_upgraded_original_of_restored_copy_repeats_epochs`, and `test_folder_of_a_copy_that_format_2_restored_outranks_its_originals` on files that the release made.

**Cost.** None that was measured. An upgrade reads one more line.
