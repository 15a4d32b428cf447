# The table of ways

**The problem.** Five files place rows, and most bugs of stewards and mailboxes were a rule that one of them forgot.

**What it is.** `tests/ways` runs four seeded histories of 150 steps for each of ten routes: a guard, a visit, a mailbox, the sender's own steward and another's, on memory and through a server. Each goes to a column and to a dataset.
A history has limits, drops, sources that are shut out, an added column, a full column, appends that end in doubt, a backup and a restore. After each step the rows, positions, epochs, head and offset are compared with a model, and every token is settled.
Over half the rows of each kind must really have taken the route. A last test runs the router on all its inputs, and fails if it chooses a way that has no route.

| Choice | Why |
|---|---|
| The simulator, with the restore done on a real file | No real time is judged. The simulator has no restore, so the restored file is copied into a new world |
| The mailbox's holder is paused once it serves | On memory it would leave within 60 µs |
| The model knows the head exactly where it can | One row too many is what [the first find](bugs/refused-offer-drops-kept-rows.md) looked like |

**Where the ways rightly differ.** Each of these first showed as a failure.

| Difference | The model |
|---|---|
| A steward knows only some rows' starts, and no owner finds the start before a restore's gap | Sets bounds on the head there |
| A restore forgets verdicts | Lets a token that was in doubt give `truncated` afterwards |
| A dataset's append with a deadline always takes the lock | Expects no row in doubt there |
| A guard has no source, and cannot append to a dataset | Sends plain rows, and checks the refusal |

**Not covered.** Limits of age, rows for several columns, submissions of several rows, a full disk, and faults.
