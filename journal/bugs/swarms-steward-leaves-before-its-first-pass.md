# swarms-steward-leaves-before-its-first-pass

State: fixed. A steward now counts as idle only once it has seen the heads, and has fetched and judged what they showed. So every term that is not cut short gives verdicts. The search is unchanged, and no test aims at this, since its seeds move with every change.

**Found by** the swarm, on a fresh seed: `stewards/231168/4/1000`, and `stewards/230957/4/1000` at f7608145. Any change of scheduling moves it to other seeds.

**How it showed.** "no progress: no call has ended for 2 s". In those seconds of the second run, the search's steward took the office six times and committed nothing. Two volunteers began to serve in between, and it ousted them.

**Cause,** from that timeline and the code. `work_as_steward()` gives `Steward::run()` an idle limit of 20 µs to 64 ms, and then gives up the office. Through slow servers the limit can pass before its first look at the mailboxes has come back. It outranks the volunteers, and is back within 64 ms, which is too soon for their first pass.
So it acts as a steward that is restarted several times a second, while the check counts that time as free of faults. Through servers, the product's own stewards of that rank stay for 60 idle seconds.

**What was tried.** Nothing was built. The search's steward should stay for some round trips, or else count each turn as a disturbance. The first changes every run of the swarm that has one, and the second makes the check laxer. It has no test or known issue, since no program of the product acts so.
