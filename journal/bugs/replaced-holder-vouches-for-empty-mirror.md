# replaced-holder-vouches-for-empty-mirror

State: fixed.

**Found by** a model that tested the servers, mirrors and relay. The README had called it a case in which nothing is left to show what happened.

**How it showed.** Mirror 0 pledged to mirror 1. That one hung, and was replaced. Mirror 0 later came back with no file and the old URL, while it could reach only the old process.
The two served the old state, and confirmed a row in a second history. In two of three runs a confirmed row was gone for good.

**Cause.** A holder spoke for both other mirrors, to any start. But a move is written down only by the two mirrors that do not move. A pledger that has lost its file has forgotten
it, and the replaced holder never knew.

**Fix.** A holder's word starts a mirror only if that mirror has forgotten nothing, and the holder is the newest start of its number that the mirror knows. A process that has already
taken part has the starts in memory. A new one needs a file with a log, which has passed its marks and which no other mirror has shown to be old. `--moved` waives the marks, so it
does not count. Every other start waits for both others, as before pledges, and says for whom. It is still bound by the pledge, since the holder still holds it.

A first idea was to compare the disk's last start with the holder's. That fails at the second restart, because an empty disk saves the start that it is told of. The saved flag of a loss does not have that gap.

**What is left.** A machine that goes back with all of its marks, to a moment between the pledge and the move, has the very bytes that it would have if there had been no move. The
old holder's memory is the same in both histories too, so no rule at those two can tell them apart. Only giving up pledges would cover it, and then no mirror could restart while another is away.

**Tests.** `test_replaced_holder_vouches_for_empty_mirror` in `tests/bugs/test_mirror_pledges.py`, with an empty and an old file. `Pledged.AnEmptyDiskWaitsForTheThirdHoweverOftenItStarts` and its neighbour show the rule in the simulator.

**Cost.** Availability. With one mirror away, another that loses its disk now waits for the absent one. The protocol and the files are unchanged.
