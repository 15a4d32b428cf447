# untied-append-lands-after-aio-unlock

State: fixed.

**Who found it.** A model that tested the fixes of silent stripes and full servers.

**How it showed.** Inside `async with aio.lock`, a blocking append to another stripe ended `unknown`. The unlock succeeded, and the row landed during the next owner's hold. The release has it too. A tied row does not.

**Cause.** A release waits for its own thread's writes, and asyncio unlocks on a task. A guard that another thread unlocks does the same. And a row in doubt need not be among its thread's writes at all:
a task may be making its commit, as for `aio.append`, or the commit may be an owed release that has yet to be sent.

**Fix.** A first one had asyncio's unlock follow the loop's thread, which left all the rest. Now a call notes what it leaves on its way with each guard count of its caller (`src/table/leftovers.hpp`), and
an unlock reads the notes of everybody who has had its guard. So a caller still need not know its guards.

| Left on its way | The unlock |
|---|---|
| Writes to a stripe | Follows this life's writes there |
| A row that ended `unknown` | Waits until that grant of the column has ended, as for a tied row. A serving holder ends its hold for that |

Notes are numbered, and a guard heeds only those made since its lock. Otherwise each later `append_all` of that thread would spend 2 s in its own unlocks. A note that has been settled is passed over, so that a leader's unlock
in one outage does not wait for a row of the last.

Making every unlock wait for all of the life's writes would have brought back [unlock-on-dead-stripe-stops-others](unlock-on-dead-stripe-stops-others.md).

**Tests.** `test_untied_append_lands_after_aio_unlock`, with its unlock by asyncio and by another thread, and its commit by a task, and `Bystanders.UntiedAppendLandsAfterAioUnlock`. `Bystanders.No*LandsAfterItsThreadsUnlock` stall the stripe at each moment of five calls.
Without the first kind of note the truncation's fails, and without the second the abandoned row's. `Bystanders.AnUnlockWaitsForNo*` show that others' rows and old ones hold up nothing. `Bystanders.AServingHolderEndsTheGrantThatAnUnlockWaitsFor` fails if the holder stays.

**Cost.** Two loads for each guard. Such an unlock now gives `unavailable` after 2 s and keeps the domain until the stripe is back, as the thread's own unlock did.
