# killed-jobs-row-lands-under-next-run

State: fixed for a next owner that is a `fablock run`, and for any other if `run` itself gives up the lock.

Found by a model that followed up earlier testers' leads.

**How it showed.** `run` was killed while its command had a row at a slow steward. The next command read the column, and the row landed after that.

**Cause.** The lock waited for the job's processes and not for their rows. Nothing in the region said which peers were the job's.

**Fix.** A peer that joins under `FABLOCK_HELD` writes its lineage, which is that lock, in an idle word of its seat. A keeper that is granted a dirty domain waits until each such life is revoked and its rows are final. Whoever ends a job first revokes its exited peers, so that the wait is short.

**Tests.** `test_killed_jobs_row_lands_under_next_run`, of which three of four variants failed in one run on 0.4, and two more in its file.

**Cost.** A dirty grant costs `run` one more read, a dirty release a look at the seats, and a join inside a job three more reads. After a machine's death the next command waits for the leases of the old one's peers. The word is one that older programs ignore.

**Options.** Waiting in the old keeper was the finder's proposal, but covers neither a killed keeper nor a dead machine. Waiting for all ended lives needs no lineage, but would let any crash block every dirty `run` while one stripe is away. Revoking the old job's live peers at once would harm work that has only a copy of the environment. Such a peer is passed over if it still beats a second after the grant.

**Other next owners.** One that takes the lock through the library does not wait, and `test_killed_jobs_row_lands_under_a_program` showed the row land under it. So the old side now waits too. The keeper does so before a dirty release, and whichever of the three processes survives does so before it revokes the keeper. They revoke a silent steward themselves. That costs one more look at the seats, and about a second beside such a steward. The wait is bounded, since a paused holder of offers could otherwise keep `run` from ending.

**What is left.** Nobody waits for a program's sake if a peer or an operator revokes the keeper, or after that bound: `test_revoked_jobs_row_lands_under_a_program` is an expected failure. The fix to try is in the reclaim, which would put off a dead keeper's domain as it does for fenced rows. It was not built: every reclaim would have to read the dead life's occupant, and after a machine's death a standby would wait for the longest lease among the command's peers.

Nor does anybody wait for rows sent to another region, or by a program built on 0.4. A joiner's late write can wipe a lineage, as it can a record. A dead peer whose keeper could not revoke it passes for a live one if its packets take over a second longer than the handover. All of these are from reading.
