# live-restore-names-false-losses

State: fixed.

**Who found it.** A model that tested backups, `check` and the moves of mirrors.

**How it showed.** A peer appended to a served dataset and dropped what it had consumed. `fablock restore URL` exited with 65, and said that a quiet source's row was lost. Nothing was. Once it called a schema damaged whose dataset was only being removed and made again.

**Cause.** Before it shuts the servers, the restore believes a loss that five rehearsals word alike. Each rehearsal was overtaken by a drop and found erased frames, and that sentence has no position that would have differed.

**Fix.** Those sentences about a source now give the head's position, which a drop moves. And any loss needs one rehearsal during which its domain kept its generation and its address, which a removal or a growth changes before it erases.

**Test.** `test_live_restore_names_false_losses`. The rule for growths and removals has none.

**Cost.** If a first rehearsal finds a loss, the catalogue is listed five more times.

**What failed.** The first fix passed over every loss in a domain whose head had moved. A tester made 48 live restores under 16 loads, and saw no false loss. But it showed that [a real one then shuts the servers](refused-live-restore-revokes-peers.md), so the rule was narrowed. No tester has tried the narrower one.
