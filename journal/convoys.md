# A convoy must be left to empty

## The problem

After one second beside busy programs, 64 processes on one domain stayed at an eighth of their rate. With 256 on 8 cores
they never started. [busy-hosts.md](busy-hosts.md) has the earlier attempts. Once every peer is in the queue, each grant goes
to a thread that has waited long enough to lose its core, and each thread that is served comes straight back.

Figures are from real processes on a 32-core AMD EPYC VM, one run of 2 to 4 s each, while its host stole 0 to 19% of the
time. Steal moves them more than most settings do, so only large steps mean anything.
`bench/alternatives/convoys.patch` has every variant.

## What was tried

Thousands of acquires a second, of 400 offered, beside 32 busy programs:

| | Held | Steal, % |
|---|---|---|
| Naps in proportion to the grants ahead, with a yield after each unlock | 6–16 | 8–19 |
| The same, with a fixed rest of 1.5 ms | 14–48 | 5–11 |
| The same, resting until the queue has emptied | 25–85 | 3–15 |
| Spinning through stalls, with no rest | 10–12 | 1–3 |
| A random back-off that doubles, and yielding in the queue | 4–16 | 1–2 |
| That back-off, spinning for 50 µs and then napping | 60–118 | 1–5 |
| That back-off, with a cap of 8 ms in place of 64 | 11–13 | 1–2 |
| **That back-off, spinning for 0.3 to 1 ms and then napping** | **192–235** | 1–5 |

Naps alone were our first guess, since they had worked in a model. They gave 300 to 1,000 a second at 256 processes. On
this VM a wake-up costs about 40 µs of processor time, and a sleeper's core may be a millisecond late.

Resting until the queue had emptied sent everybody back at the same moment. A random pause does not, and doubling finds
the number of active peers that the machine can bear. The cap must outlast one whole round of a convoy.

The pause comes after the unlock. Holding a caller back before it announces itself would work as well, but it lets any
number of grants pass a live caller.

Twenty further settings around the row in bold gave 124 to 204, and none was clearly better.

## What it gave

| | Before | Now | Needed |
|---|---|---|---|
| 256 processes on one domain, 8 cores | 300–3,600/s | 40,000/s in the first second, then 70,000–82,000 | 20,000 |
| 64 processes, the second second after busy programs have ended | 12% of before | 110–131% | 95% |
| Beside 32 busy programs | 82,000–97,000/s | 196,000–235,000/s | 290,000: missed |
| Beside 4 | 385,000/s, p99 480–740 ms | 334,000–383,000/s, p99 410–870 ms; 262,000 at 2% steal | 400,000 and 20 ms: missed |
| One domain through a loopback server, 64 peers | 630/s | 2,000–3,000/s | 3,000: not reliably |

With a long enough stall, a 256-process run can still fall back to a few hundred a second: we saw that with the
back-off's memory cut to a quarter, or its cap to a tenth.

What is left seems to be the bound itself. The hottest domain makes 64 grants in 1.5 ms, and a thread that loses its core
is away for a tick of 4 ms. So each pre-emption of a waiter or a holder stops the domain, and that stops everybody. We
inferred this from the settings that mattered, and have no profile of it. Offers avoid it, since their senders hold up nobody.
