# How an office takes a column, and gives it back

## The problem

A steward must hold thousands of columns' locks, lose none of the five promises, and be replaced within 250 ms. With an ordinary hold for each, its death would cost 16,384 repairs of 1,037 lines, which is 1.1 GB (calculated).
It also has no seat among the peers, so it has no slot in a domain's lines and no roster.

So the office is one more contender, with a slot of its own, and it never dies. Only its holders do. [protocol.md](../docs/protocol.md#the-office) has the rules, and [office-model.md](office-model.md) the searches.
Only the chosen options below were built.

## Who gets the column next

| Option | Verdict |
|---|---|
| Free the record and open the door | A waiter can be passed N + 1 times: by the office, by whoever wins the splitter, and by a whole round |
| Grant to the first waiter, as a release does | The office has no roster and no sweeper, so a grant to a dead waiter would stay |
| **Leave the door shut if the bell has rung** | Chosen. Only a repair can then move the record, and it grants to the first waiter. It costs the caller about four round trips more than a grant |

## A release that is cut short

A torn record reads as the one before, and damage can make a finished write look torn. So a successor that finds a torn release cannot tell whether somebody has entered on it.

| Option | Verdict |
|---|---|
| The door first, as a peer does, and the successor writes the record again | Two owners, after damage (`OFFICES_RECORD_BEFORE_DOOR`) |
| Leave the tear to an ordinary mend | The column turns dirty for a steward's death |
| Never open the door | Every first lock after an idle office costs a repair |
| **Open the door after the record, and say in the slot which has been reached** | Chosen. A repairer must then see the office's slot clear before it shuts that door, as well as after (`OFFICE_SLOT_BEFORE_SIGNS`) |

## Getting a column back

The office cannot wait for a round to end, since once its senders stop taking the lock nobody releases it again. So it makes the whole round itself, with one read of all slots.
A door that a late dash or a dead steward has left shut would need a repair, and the office cannot judge who is dead. It takes such a column only if no slot shows anything at all, and otherwise leaves it to a peer.

The rule for a column that is locked often counts the commits between two lendings, and not the locks in a second. A hot column that is truncated ten times a second must stay with the office. Its constants are guesses, and have not been tuned.

## What we got wrong

- The first take was a dash: read the door and shut it in one batch. A batch's read may see the writes after it, so through a server the office always lost, and then took the column by the slow way. Only the test of 300 columns in a few round trips noticed.
- The repair's read of the office's slot can time out, and it stood in a constructor after the flag had been raised. The flag then stayed for the life. The swarm found it in its 75th seed.
- That one more read also outlasted the time for which a `try_lock` waits for another repairer to give way, so that all of three callers could fail.
- At first every call that had run out of time waited 250 ms for the office. The search allows a timeout to be 20 ms late. Now only `try_lock` waits out a dead steward's lease.

## What is left

`lock_all` asks for one column at a time. A caller that stands in lets go of its own column only, so after a steward's death with no successor each column costs a term.
