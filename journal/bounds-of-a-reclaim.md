# What no reclaim can avoid

Each argument gives two histories that a survivor cannot tell apart. In one it is safe to go on, and in the other it is not. A clock does not separate them, since any thread may be held up for any time.

| Scene | The history in which it is safe | The one that looks the same | What would separate them |
|---|---|---|---|
| A waiter is paused before it has said `outside`, and the holder dies with the record torn | The write was never finished | It was a finished grant to that waiter, who entered, and damage then hid it | Two more accesses in every hand-over: [that attempt](bugs/paused-waiter-blocks-torn-reclaim.md) |
| On `direct`, a repairer is paused within a store, and nothing else of its host runs | It never runs again | Its store lands just after the survivor's | A process on that host, or a fence of the host |
| A holder is paused in a write, on a busy processor that the survivor can neither use nor see into | The thread was switched out, and so will check again | The hypervisor holds that processor up between the check and the store | A count of that processor's switches, or a helper with more rights |
| A real-time thread has the holder's processor, and the revoker may not outrank it | The same | The same | The same |

Only the second is a proof for every design that has nothing but the shared memory. The first is a price that we chose not to pay. The last two hold only for what the kernel tells an unprivileged process, and
[one way round](bugs/real-time-thread-stalls-revoker.md) was weighed and not built.

A slow link has its proof in [fewer-round-trips.md](fewer-round-trips.md#round-trips): hearing, finding, flagging and writing take three round trips, so no sweep of this lock keeps 250 ms past 83 ms. Ours takes eight. The gap between is not proved.
