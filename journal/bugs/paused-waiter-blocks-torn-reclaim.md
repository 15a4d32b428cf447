# paused-waiter-blocks-torn-reclaim

State: partly fixed.

Found by a model that tested the admitted limits.

**How it showed.** A holder was killed with its record half written. A live waiter got the lock only once a paused one behind it had been revoked.

**Cause.** A torn record is mended only when every live waiter has said that it is outside (I9). A damaged tag can make a finished grant look torn, and an heir writes nothing as it enters. So a paused waiter's
lines are the same whether it is waiting or inside, and to go ahead could make two owners.

**Fix.** A waiter on memory no longer waits for a tear to say that it is outside. It says so once it has been behind one holder for 200 accesses, about 120 µs, and stays so until it sees a record that it could enter on.
Then it takes that back and reads the record again, as after a tear. The model lets a waiter do this at any time, with damage.

**Test.** `PromptReclaim.PausedWaiterBlocksTornReclaim`. It replaces a test on real processes, which needed luck to catch the holder in a write.

**Cost.** A hand-over after a long hold takes two more accesses. A hot domain's does not. At first the heir also paused before its second read, which [halved the rate beside busy programs](../short-queues.md).

**What is left.** A waiter that is paused in its first 120 µs still blocks the repair: `LateReclaim.WaiterThatPausesAtOnceBlocksTornReclaim`, an expected failure. To be outside from the start would close that, for two more accesses in every hand-over.
It would gain little, since a paused waiter is granted the domain within N grants anyway, and keeps it for its lease. I also weighed reading the heir from the words of the hidden write that did land. That trusts a line that may be damaged, and half of all tears lack the word.

**A second attempt.** I built the waiter that is outside from the start, and that test then passes. It was not kept. A waiter goes back inside to try a free record, so a pause just there leaves the same block, and closing that changes how the splitter is entered.
Every hand-over would pay two accesses. [A like change](../paused-waiters.md#taking-a-grant-back) cost a third of the highest rate, and here the gain is the few grants before the paused waiter's own turn.

I also weighed having a releaser name its heir in its own slot, so that a mender need heed only that waiter. It is unsafe as it stands. A repairer may have granted the domain and lowered its flag, and damage may hide that write while the dead holder's slot still names nobody.
