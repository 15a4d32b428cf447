# far-stripe-refuses-tries

State: fixed.

Found by a model that tested the clients.

**How it showed.** With stripe 0 near and stripe 1 130 ms away, `try_lock()` on a free domain of stripe 1 was always `busy`, and `run -n` never ran
its job. With both stripes far it worked.

**Cause.** All stripes shared one average round trip, which heartbeats kept low, so the far one counted as silent after 100 ms.

**Fix.** Each stripe has its own estimate, with no cap. See [Slow servers and silent ones](../patience.md).

**Test.** `TwoStripes.FarStripeRefusesTries`, at 130 and 700 ms.

**Cost.** As that page says.
