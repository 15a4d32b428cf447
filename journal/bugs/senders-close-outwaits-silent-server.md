# senders-close-outwaits-silent-server

State: partly fixed. It is fixed for an idle sender.

It was among the README's known issues, with no record of its finder.

**How it showed.** A table that had used a steward took up to 3.5 s to close while its server was silent, instead of 2. The simulator's scene takes 2.5 s, and keeps to the limit if no steward was used.

**Cause.** The sender withdrew its opening in the office, and waited two seconds for that answer before the peer's departure began.

**Fix.** It sends that write and waits for nothing. An opening that stays only leaves the mailbox to the life's sweep.

**What is left.** The close waits for its tasks. In the simulator it takes 5.1 s if the sender is the steward itself, and 5 s beyond the rows' 10 if a task is visiting a column's lock. A sender whose rows are with another steward adds nothing to those 10 s. Neither wait was traced.

**Tests.** `LateSteward.SendersCloseOutwaitsSilentServer`. `LateSteward.CloseOfAServingSenderOutwaitsSilentServer` is an expected failure.
