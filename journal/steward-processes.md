# Stewards' seats and processes

**The problem.** A prototype on 44 machines committed at a median of 7.6 ms with its stewards beside the leaders, and 10.5 with them among the senders. At 2 million rows a second it was 11 against 23. But it had no revocations.
A peer's revocation needs every stripe, so one stripe's outage would have held up every takeover. A steward that was a peer would also have used up a seat, and a region may have all 1,024 in use.

## The seats

The losing options were not built.

| Question | Option | Verdict |
|---|---|---|
| Numbers | Follow the region's own seats | A peer's seat in one region would be an office's in another, and every test of a number would need the region |
| | From 1,024, with 16 for each stripe | Chosen. The number names the stripe, so `attach` and `revoke` keep their arguments |
| Old mirrors | Wait for the region's header to say 4 | A new peer can migrate a region behind old servers. A released mirror would then refuse the entry that revokes a steward, and never catch up |
| | Try, and take a refusal for "no" | A refusal fails every request on that link |
| | Mirrors report a bit, and the welcome says when all three have | Chosen. It lies in a byte that released clients cut off. The leader redirects its clients once, when the last mirror is upgraded |
| The saved state | Put the offices after its end | A released mirror would accept a copy and forget those revocations |
| | Count them among the seats, once one has been revoked | Chosen. That mirror refuses the copy. Until then the bytes are as before |
| A blank door | Have formats, migrations and restores write it | Three more writers |
| | Treat it as a damaged one, and end its life first | Chosen. It costs one revocation in the life of an office. That also puts the offices into the saved state before any steward has served |

## The processes

| Question | Option | Verdict |
|---|---|---|
| When to take the office | As soon as its mirror leads | Starting a server would be a write. Mirrors refuse to start from files with different last writes, and an unused file would look used |
| | When a mailbox has a parcel | It races with the sender, who takes a free office at the same moment. And volatile lines are blank after a failover |
| | When the term is open | Chosen. One line covers a sender that serves and a steward that was cut short. The first rows after an idle minute pay for a second takeover |
| How it learns of the lead | Ask the mirror | Every follower's steward would poll for ever |
| | The server writes the term to a socket | Chosen. The secret goes the same way, so it is in no argument or variable, and a restart needs no file |
| One process for all stripes | | Tasks share one thread, and a steward on a thread of its own pays a hand-over for each answer. So each stripe has a process |

Two traps were found by reading, before any run. A paused server cannot tell its steward that it has lost the lead, and two stewards that both claimed to be beside the leader would revoke each other for ever. So a steward compares its server's term with the newest in any welcome.
And a leader gives way when no peer reaches it. Its own steward always does, so it must not count.

A lone server of one stripe among several has no steward. It is not told the other stripes' addresses, and the header is on stripe 0.
