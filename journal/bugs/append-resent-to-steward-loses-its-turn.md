# append-resent-to-steward-loses-its-turn

State: partly fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A peer that used a steward called `append` on a column that others locked in turn. Dozens of grants passed it, at every call.

**Cause.** It sent the row to the steward again and again for 100 ms before it joined the queue.

**The first fix.** Through servers an append queues at its first bounce. Among four peers, the median call is now passed by 3 grants.

That left the first two appends after a steward or a serving holder had had the column, and all on memory.

**Fix.** A bounce now gives the last epoch that the steward saw, and an append goes again only while that shows no new grant. On memory it goes to a steward only once it has itself seen that the office has the column. [Leaving the office](../leaving-the-office.md) has the options.

**The bound.** It counts from the append's arrival in the queue, as that of `lock()` does. Through servers one trip to the steward can come before that.

**Cost.** On memory, blocking appends alone no longer bring a column to a steward. That was not measured.

**What is left.** Appends that no holder can serve [kept the steward out](guarded-appenders-keep-steward-out.md), so for them the fix was undone. Through servers their first two after a steward still lose their turn, if another peer's row has shown in the column in the last 10 s: `LateSteward.GuardedAppendToASharedColumnLosesItsTurn` is an expected failure. A column's only writer keeps no steward out, so it now queues at once. It knows that from where its own rows land.

We first took only rows between two of the peer's own grants as a sign of other appenders, and forgot it at each steward's commit. The tests passed, but by reading, every truncation would then have cost a crowd two rounds of the lock before the steward came back. A sender cannot tell a queue of lockers from one of appenders, since a bounce gives only an epoch.

**Tests.** `test_append_resent_to_steward_loses_its_turn`, `LateSteward.GuardedAppendAfterAStewardLosesItsTurn` and `LateSteward.FirstAppendAfterAStewardLosesItsTurn`.
