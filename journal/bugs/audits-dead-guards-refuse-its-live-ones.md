# audits-dead-guards-refuse-its-live-ones

State: fixed in the audit's recorder. The product did what its released manual says.

Found by a CI run on a starved machine, in the scenario `busy-server`.

**How it showed.** The judge said "a guard revived" six times and "the next owner was not told" three times. Writes through three guards gave `revoked`, and then reads and unlocks through them succeeded.

**Cause.** The client that times a reclaim takes eight domains on eight threads. It had four when it was itself revoked, and it got the other four in its next life. It then worked through them in the order of their names, which was dead, live, dead, live. [A dead guard that is still open refuses every write of the process](../../docs/leaders.md#fences), even through a new guard. So the first three live guards had their writes refused, and the last, which came after the last dead one had been unlocked, did not. The recorder calls `mark_clean()` before each unlock, which cleared the notice that the refused writes had set. The judge takes `revoked` for the guard's own death.

The C++ and C recorders already wait for dead guards to close. The Python one did not, and this round changed neither that nor the rule.

**Fix.** The recorder checks each guard, and works through the dead ones first. It still makes every call that it made before, and the judge is unchanged. The holder that waits to be revoked could meet the same thing while it gathers its eight guards. If its life has changed by then, it now skips its first writes. Such a holder was already killed and replaced.

**The other option.** `audit/fence.py` could have excused these refusals, as it does those after a silent server. That would have made the judge laxer.

**Test.** A script locked four domains, revoked its own life, locked four more and ran the recorder's loop, on mapped memory and through a server. The old loop gave the same six and three violations as CI, and the new one none. A forged revival in the new record was still rejected. A holder that was revoked after four of its guards gave four violations before, and none after. Those scripts are not in the suite, where only `Audit.EveryPromiseHoldsUnderFaults` can meet the case, by chance.

**Cost.** Eight checks after each timed reclaim, outside its clock.
