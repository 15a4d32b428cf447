# other-region-forgets-set-aside-folder

State: partly fixed.

Found by a model that tested the fixes of moved copies.

**How it showed.** While a restored region's folder was away from its path, another region was first used. The set-aside original then came back, and granted epoch 2 after 2^40.

**Cause.** Making a mark clears away those of deleted regions, and a folder that is away looks deleted.

**Fix.** A mark that tells of a restore is kept, and a server's marks now say whether its file was restored by path. Keeping every mark would have each new region read those of all that were ever deleted.

**What is left.** The path's mark of a server that was only moved, or only restored through its URL, can still be cleared away in that moment. Another tester showed it, and
`test_swept_mark_lets_old_folder_serve` is the expected failure.

**Test.** `test_other_region_forgets_set_aside_folder`.

**Cost.** The marks of a deleted region that was once restored stay in the state folder.
