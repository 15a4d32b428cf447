# zeroed-flag-of-running-peer-stops-office

State: fixed where offices have seats. On `direct`, and for a peer that has no repair life left, it is a limit.

It was among the README's known issues, with no record of its finder.

**How it shows.** All eight words of a running peer's flag in an office are zeroed, and the steward then changes. Nobody can take the office until that peer leaves or is revoked.

**Cause.** A damaged flag may be a raised one, so a taker gives way to it.

| Option | Why not |
|---|---|
| Revoke that peer | It is healthy, and would lose its locks |
| Each peer reads its own flags now and then | Every idle peer would read every stripe, and wait for silent ones |
| Senders leave the office | Their parcels cannot be made final without a new term |
| Ignore peers' flags where offices have seats | Peers no longer raise them there, since [paused-stand-in-stops-other-columns](paused-stand-in-stops-other-columns.md). But one may have done so just before the last mirror was upgraded |

**Fix.** Except on `direct`, a peer now raises its flag only as a repair life, for as long as it has one (T5). A life of the office's seat raises its own flag, finds the damaged one, revokes that peer's present repair life, and then mends the flag. Any later life of that peer begins after the revocation, and so sees the taker's flag. That is the argument which already served for an empty seat, so T1 stands as it was. `spec/term.pml` does not model this step.

**The limit.** On `direct` a peer serves as its own life. A peer that has raised its flag, read the others and been paused leaves just the same memory as an idle one, once its flag is zeroed. So only its death or its own word can free the office.

**Cost.** Each such damage costs the peer one of its 15 repair lives.

**Tests.** `LateSteward.ZeroedFlagOfRunningPeerStopsOffice`, and `LateSteward.ZeroedFlagOfAStandInGivesNoSecondHolder` for a flag that was raised.

`DirectOffices.ZeroedFlagOfRunningPeerStopsOffice` is an expected failure for the limit. Its first scene did not show it: a peer that is there at the steward's death stands in, and so mends its own flag.
