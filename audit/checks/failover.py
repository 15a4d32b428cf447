"""What the faults of servers and connections must not cost."""

import time
from collections import defaultdict

from audit.checks.causes import repeats_a_loss
from audit.checks.lives import lapses
from audit.checks.verdict import Verdict
from audit.record import NEVER, SECOND, Call, Client, History
from audit.workload import COLUMNS, LIMIT_WHEN_BUSY

FAILOVER_LIMIT = SECOND
OUTAGES = {"old_majority", "kill_every_mirror"}  # More than one mirror is away.


def stripe_is_served(history: History, verdict: Verdict) -> None:
    probes = history.calls("probe")
    for probe in probes:
        verdict.require(probe.get("status") == 0, "with one mirror away, a newcomer could not lock", probe)
        if verdict.quiet:
            verdict.require(probe.get("tries") == 1, "a newcomer found no leader for 3 s", probe)
    verdict.worst = f"{max(probe['end'] - probe['start'] for probe in probes) / 1e6:.0f} ms"


def first_lapse(history: History, client: Client) -> int:
    """The time of day from which a busy machine may rightly have cost that client its life."""
    return min((client.booted + began for began, _ in lapses(history, client)), default=NEVER)


def no_life_ends(history: History, verdict: Verdict) -> None:
    firsts: dict[str, Call] = {}
    limits = {client: first_lapse(history, client) - client.booted for client in history.clients}
    calls = [call for call in history.calls() if call["end"] < limits[call.client]]
    for call in calls:
        lives_on = call["result"] != "revoked" or repeats_a_loss(call)
        verdict.require(lives_on, "no fault struck this peer", call)
        if call["op"] == "pulse":
            verdict.require(call["result"] != "unknown_outcome", "an append was left in doubt", call)
        if "submission" in call:
            verdict.require(call["outcome"] != "unknown", "only a revocation can leave it in doubt", call)
        if call["op"] == "life":
            first = firsts.setdefault(call.client.name, call)
            verdict.require(first["identity"] == call["identity"], "it has another life", first, call)
    verdict.worst = f"{len(calls) / max(1, len(history)):.0%} of the calls judged"


def nothing_is_dirty(history: History, verdict: Verdict) -> None:
    """No client marks a column dirty, but the end of anybody's life can.

    A transaction's receipt speaks for its ledgers too.
    """
    limit = min(first_lapse(history, client) for client in history.clients)
    for call in history.calls("lock", "append"):
        if call.client.booted + call["end"] >= limit:
            continue
        if call.ok and call.get("domain", COLUMNS[0]) in COLUMNS and "transaction" not in call:
            verdict.require(not call.get("dirty"), "no holder died, and yet it is dirty", call)


def elections(history: History) -> int:
    """By how much the stripes' terms rose."""
    terms = defaultdict(list)
    for census in history.calls("census"):
        for stripe, term in census.get("terms", []):
            terms[stripe].append(term)
    return sum(max(seen) - min(seen) for seen in terms.values())


def waits_are_short(history: History, verdict: Verdict) -> None:
    """The pulses, and a guard's reads and writes. Other calls wait for other owners too."""
    outages = [call for call in history.calls("fault") if call["kind"] in OUTAGES]
    limit, longest, began = FAILOVER_LIMIT if verdict.quiet else LIMIT_WHEN_BUSY, 0, 0
    for call in history.calls("pulse", "read", "write"):
        if call["result"] == "lost":
            continue
        if any(each["start"] <= call["end"] and call["start"] <= each["end"] for each in outages):
            continue
        wait = call["end"] - call["start"]
        wait = call.client.running_time(call["start"], call["end"]) if wait > min(longest, limit) else wait
        verdict.require(wait <= limit, f"it waited {wait / 1e6:.0f} ms", call)
        longest, began = max((longest, began), (wait, call.client.booted + call["start"]))
    at = time.strftime("%T UTC", time.gmtime(began / SECOND))
    verdict.worst = f"{longest / 1e6:.0f} ms at {at}, {elections(history)} elections"
