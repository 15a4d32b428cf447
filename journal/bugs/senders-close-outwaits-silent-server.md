# senders-close-outwaits-silent-server

State: fixed for an idle sender. A task that is waiting for the silent server at the close still has its own two seconds.

It was among the README's known issues, with no record of its finder.

**How it showed.** A table that had used a steward took up to 3.5 s to close while its server was silent, instead of 2. The simulator's scene takes 2.5 s, and keeps to the limit if no steward was used.

**Cause.** The sender withdrew its opening in the office, and waited two seconds for that answer before the peer's departure began.

**Fix.** It sends that write and waits for nothing. An opening that stays only leaves the mailbox to the life's sweep.

**Test.** `LateSteward.SendersCloseOutwaitsSilentServer`.
