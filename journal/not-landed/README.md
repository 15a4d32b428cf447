# Work that did not land

CI refused the last stage of the round that built format 4. That stage added shared holds, seats that open as needed, `restore --to`, a reshaped manual and much speed work.
The round after it only fixes bugs, so the work was set aside. Its own commits (bc21b877 among them) were no longer in the repository, but its files were. They were committed and then reverted.
**Those two commits were lost when CI refused this round's stages, so this repository no longer has that code.** No independent tester had seen its last commits.

This folder has that stage's journal entries, and what it added to older entries, with their links taken out. Their figures are not those of today's code.

| What it fixed or found | What became of that |
|---|---|
| [restore-hides-failed-last-sync](../bugs/restore-hides-failed-last-sync.md), [first-takeover-needs-every-stripe](../bugs/first-takeover-needs-every-stripe.md) | Carried over, each with a test |
| Leaders that lose their lead in [overload](overload.md) | [Carried over](../overload.md), without the senders' speed work |
| Under the large load with faults, a hot column stayed behind for 23 to 86 s. On seven machines, 45 joins failed and a call ended 17 s past its deadline | Untraced. They are under the README's known issues of overload |
| An error that calls a holder "this process" | It came from that stage's own code |
| The reshaped manual | Not carried over yet. Most of its pages mention the features that were set aside, so it is the starting point for the work on the manual, page by page |
