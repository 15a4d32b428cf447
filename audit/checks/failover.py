"""What the faults of servers and connections must not cost."""

from audit.checks.verdict import Verdict
from audit.record import NEVER, Call, History
from audit.workload import COLUMNS


def stripe_is_served(history: History, verdict: Verdict) -> None:
    probes = history.calls("probe")
    for probe in probes:
        verdict.require(probe.get("status") == 0, "with one mirror away, a newcomer could not lock", probe)
    verdict.worst = f"{max(probe['end'] - probe['start'] for probe in probes) / 1e6:.0f} ms"


def calls_before_a_stall(history: History, *operations: str) -> list[Call]:
    """A client that a busy machine keeps from running for half its lease may rightly lose its life."""
    limit = history.setting("dead_after_ms", 0) * 10**6 // 2
    stalls = [at for client in history.clients for at, to in client.stalls if to - at > limit]
    first = min(stalls, default=NEVER)
    return [call for call in history.calls(*operations) if call["end"] < first]


def no_life_ends(history: History, verdict: Verdict) -> None:
    firsts: dict[str, Call] = {}
    for call in calls_before_a_stall(history):
        verdict.require(call["result"] != "revoked", "no fault struck this peer", call)
        if "submission" in call:
            verdict.require(call["outcome"] != "unknown", "only a revocation can leave it in doubt", call)
        if call["op"] == "life":
            first = firsts.setdefault(call.client.name, call)
            verdict.require(first["identity"] == call["identity"], "it has another life", first, call)


def nothing_is_dirty(history: History, verdict: Verdict) -> None:
    """No client marks a column dirty."""
    for call in calls_before_a_stall(history, "lock", "append"):
        if call.ok and call.get("domain", COLUMNS[0]) in COLUMNS:
            verdict.require(not call.get("dirty"), "no holder died, and yet it is dirty", call)
