# Narrow holds

**The problem.** No revocation completes while a stripe is out, so [a dead holder kept its domains](bugs/dead-holder-waits-for-stripe.md) on every other. That entry proves that a hold which may have written to the silent stripe must wait.
So a hold has to say whether it may. `src/lock/reach.hpp` has the invariants, and `spec/reach.pml` the model, which passes in 214,000 states and fails without any of eight steps.

| Question | Option | Verdict |
|---|---|---|
| Where a hold says it | A bit of its slot, as the design had it | Not built. Any thread may have to set it, and would race with the owner's writes of that cell. The seat's next life would also have to inherit it |
| | A word for each seat and stripe | Chosen. It travels with the first lock, and then stays, so an idle acquire is one round trip as before. It is coarser: one wide hold makes the peer's others on that stripe wide. The slot's bits for `wide`, the keeper and the lease stay free |
| What the word says | Wide | No. Garbage, damage and a late joiner's write of the door would all mean narrow |
| | Narrow, with the life's number | Chosen. So does every call that nobody has thought about get a wide hold |
| Where a change waits for the erasure | When it starts | No. `submit` would block |
| | In `Fence::confirm` | Chosen. Nearly every change passes it for the sake of lost guards. A row for a steward waits while its link does the same, so a process that makes many changes starts its holds wide |
| Guards on two stripes | Widen at the first write | No. A guard on a silent stripe would stop the other's writes, which `Bystanders.NobodySucceedsAHolderThatCanStillWriteToAnotherStripe` forbids. The second lock widens the first |
| Stripe 0's list of complete revocations | Ask every stripe | No. Joins, sweeps, restores and `fablock revoke` all rest on that list |
| | An early revocation there, marked as incomplete | Chosen. It is sent only after a stripe has been silent for a second, so nothing changes without an outage |
| Stripe 0 itself is out | Beats on the holder's own stripe | Not built. The next owner of a dirty domain must read the catalogue anyway, so it could not use the domain. The lost stripe and the obstacles therefore stay |

A narrow hold binds no row at all, so its repair waits for no steward's farewell.

## Bound rows stay with the steward

On 44 machines at 2 M rows a second, 1,000 locks on cold columns caused 10,040 visits, and the hosts collapsed. By reading, there were two ways for a row that is bound to a guard to leave its steward.

- A life declares fenced rows on every stripe before it sends one, once for each of its links. If any of the twelve took over 100 ms, that link's bound rows took locks for a second. Each such lock needs a loan, which slows the stripes further.
- At first a row that was bound to a narrow hold took the lock, to widen it there.

Now the row keeps its place while the link sees to both, and other columns pass it. The declaration is only polled. A submitted row takes the lock only once a stripe is silent and a second has passed, and a blocking one after 100 ms as before.
`BoundRows.WaitForASlowStripeAndTakeNoLock` counts the visits. That this ends the collapse has not been shown on the machines.

## What is left

- A hold that the library takes for an append is wide, even for one column.
- Only a caller repairs. The sweep still waits for the complete revocation, so a peek shows the domain as held until then.
- A dead life's slot keeps its claim until it is swept, so a later repair during the outage may report the domain dirty again.
- A peer that is taken for dead during the outage now loses stripe 0 at once, and cannot rejoin until the outage ends. With two stripes it used to work on until then.

## Tests

`StripeOutageDuring` begins an outage at each write of ten kinds of work, and the swarm's mix `outages` does so at random, with the usual oracles. Each of the removals named `outages:` is caught by one of them, but that of a row sent while its hold is narrow has not been tried.

Two bugs were found before this landed. We had believed that every bound change passes `Fence::confirm`, but a transaction that is `under` a guard does not, and its row landed after the reclaim. Only a removal that survived led to the test which showed that,
since both guards must be locked at the same moment to stay narrow.

The swarm found the other, at seed 1091. A newcomer took stripe 0's incomplete revocation as proof that every stripe had been used, and refused the one that had been out as an unused copy.
At first it reached a narrow repair once in 684 faults, since the victim seldom had a guard. Its outages now follow a grant, and 300 runs with 511 faults got there 30 times.

Three existing things changed.

- `DeafSender` waits for its declaration's tickets, which the function used to do itself.
- `test_dead_holder_waits_for_stripe` lost its mark as an expected failure.
- The checker and the witness took a life for revoked only when its revocation was complete. For one domain they now also do so once its own stripe and stripe 0 have it. That is stricter for the old owner, whose writes must fail from then on, and lets a successor in.
  Bound rows on other stripes are judged as before. In the mix `outages` alone, a call may give `unavailable` during an outage.
