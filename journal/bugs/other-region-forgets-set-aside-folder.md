# other-region-forgets-set-aside-folder

State: fixed.

Found by a model that tested the fixes of moved copies.

**How it showed.** While a restored region's folder was away from its path, another region was first used. The set-aside original then came back, and granted epoch 2 after 2^40.

**Cause.** Making a mark clears away those of deleted regions, and a folder that is away looks deleted.

**Fix.** The path's marks are never cleared away. They have a folder of their own, so a new region does not read them.

**What failed.** The first fix kept only the marks that told of a restore by path. Another tester then lost a row of a server that had only been moved.

**Test.** `test_other_region_forgets_set_aside_folder` and `test_swept_mark_lets_old_folder_serve`.

**Cost.** 8 KiB stay in the state folder for each stripe that was ever served, and each table that was restored or replaced.
