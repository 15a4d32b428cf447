# restore-after-killed-one-is-refused

State: fixed.

Seen twice by a model that tested restores. The model that fixed it could not repeat it in 513 kills, and found this cause by reading; it is not proved to be theirs.

**How it showed.** `fablock restore URL` was killed, and failed when it was run again at once.

**Cause.** The second restore learnt the region's number while the first one's beginning was on its way to the disk. Once that had been applied, the second was told that the region had been restored since.

**Fix.** A restore may greet, and begin with a higher number, whatever has begun since it attached. My first fix gave it the proposed number as it attached, and did nothing: an `attach` never reaches the proposer.

**Test.** `ARestore.AfterKilledOneIsRefused` in `tests/store`.

**Cost.** None.
