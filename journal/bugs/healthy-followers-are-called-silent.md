# healthy-followers-are-called-silent

State: fixed.

**Found by** a model that tested at large sizes.

**How it showed.** An open failed because the leader did not answer. The error called all three mirrors silent.

**Cause.** A follower's redirect has no reason, and an empty reason was printed as "silent".

**Fix.** The error now says whom that mirror follows.

**Test.** `test_healthy_followers_are_called_silent` in `tests/bugs/test_old_addresses.py`.

**Cost.** None.
