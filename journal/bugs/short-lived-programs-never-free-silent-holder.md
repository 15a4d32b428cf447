# short-lived-programs-never-free-silent-holder

State: fixed.

Found by a model that fixed the bugs of hosts and processes.

**How it showed.** A holder with a lease of 2 s fell silent. Programs that opened the table, tried for 10 ms and closed it found the lock held for ever.

**Cause.** A watcher counts silence only while it lives. [`fablock run` passed on what it had seen](stateless-tries-never-free-silent-holder.md), and the library did not.

**Fix.** That last look moved into the library. A peer remembers each domain where its last visit got no grant. As it closes, it finds who still holds or repairs those under the same epoch, and looks at those peers alone.
`fablock run` uses the same code for every seat, and adds its state folder and its test for exits.

| Choice | Why |
|---|---|
| At the close, and not in the call that gives up | A holder gets a second to beat, since the region may have been away. No deadline has room for that |
| Only the peers in the way | A thousand peers that closed together would write a million notes |
| Not after a stay of 5 s more than the holder's lease | The ordinary watch has had time. I first left this out, and a standby's close then took longer than `Standby.WakesAtOnceForAStop` allows |
| A note writes only its own words | Through a server, writing the whole line back would often undo the mark of a holder that was leaving too |

**Test.** `test_short_lived_programs_never_free_silent_holder`, and `ShortLives` in the simulator, on memory and through a server. The first now allows a minute where it allowed 6 s, and the second judges the times.

**Cost.** A peer that was kept out closes in up to seven more round trips. The one close that revokes takes a second more, as does each whose note is from another machine. The program that revokes does not get the lock: the next does.

**What it does not cover.** A program that is killed, or exits with its table open, takes no last look. One that closes, or any that stays for the lease, is enough.
