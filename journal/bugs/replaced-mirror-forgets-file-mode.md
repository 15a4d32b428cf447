# replaced-mirror-forgets-file-mode

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** With no secret, a mirror was started with no file. Its new one was private, so while it led, the users whom the other files admitted were refused.

**Cause.** Nothing told it of the others' access.

**Fix.** The message that begins a copy carries the owner, group, mode and access list of the leader's file. An empty mirror whose file is still private takes them, if it has no secret. The answer to `status` would have come sooner, but anybody can give that. This connection is screened, and a private file admits no stranger.

**Test.** `test_replaced_mirror_forgets_file_mode`.

**Cost.** A leader of format 2 sends none. What the mirror's user may not give, such as a foreign group, is left narrower.
