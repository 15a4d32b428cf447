# Tear-safe cells

## The problem

The record needs about 180 bits to change at once, on a fabric where only a word is atomic, a write-back covers the
whole line, and the writer may die after any word. It must be read in one access.

## Options

These were weighed on paper; each costs the same one access, so there was nothing to time.

| Option | Why not |
|---|---|
| One word | A 48-bit epoch, a seat and a request do not fit, let alone a column's tail |
| Two lines in turn | A reader needs both: one more access on every poll |
| One copy and a checksum, rebuilt from the slots when torn | A torn record does not say who was writing, and a granted holder's slot looks like a waiter's. Words that a write leaves unchanged can also land late, on top of the next writer's |
| Name a grant by the epoch that the waiter saw, to save the request's bits | A stale grant can land between a waiter's read and its announcement, and then a repairer and the waiter both think it theirs |
| **Two halves, with a new tag on all eight words** | Chosen. Every word changes at every write, so "all tags agree" means that nothing is still to land |

Since format 6 a half has [a second form](dense-passes.md#the-record), in which a steward moves a tail with one word.

## Two holes that the plain scheme left

*Tags wrap.* Seven bits of sequence are all that fit. A reader stalled in mid-line for exactly 128 writes could take an
unfinished write for a finished one. So each half carries 16 bits of checksum over the other half and the tag.

*Damage looks like tearing.* One damaged tag makes a whole line look torn, and a reader would go back to the older half:
an epoch granted twice. More tag bits would only make that rarer. Instead nobody enters on a torn record, and a repairer
accepts one only if its scan finds a revoked life that could have been writing. Otherwise the domain is `corrupt`.
Even then it [allows for the newer write](damage.md#damage-that-a-death-explains).

For the same reason creating a domain writes every slot. That costs one access a seat, once. If zeros meant "idle", a
zeroed line would hide a holder that had entered on its slot.
