"""That no life ends without a cause. A server's fault alone is none, nor is anything that befalls another."""

from audit.checks.causes import AFTERMATH, WRONG_DISKS, Span, faults_of, overlaps, repeats_a_loss
from audit.checks.verdict import Verdict
from audit.record import SECOND, Client, History
from audit.workload import BEAT, LIMIT_WHEN_BUSY

VICTIMS = {"sit", "hoard"}  # Clients that are there to be revoked.
REVOCATIONS = WRONG_DISKS | {"revoke_host"}
CUTS = {"cut_link", "cut_requests", "cut_replies", "cut_one_stripe", "reset_link"}
# A busy machine can hold up one thread, unseen by the one that notes stalls, but not for half of this.
LONG_LEASE = SECOND


def lease(history: History) -> int:
    return history.setting("dead_after_ms", 0) * 10**6


def joined(spans: list[Span]) -> list[Span]:
    """Two that leave no time for a beat between them count as one."""
    whole: list[Span] = []
    for began, ended in sorted(spans):
        if whole and began < whole[-1][1] + BEAT:
            whole[-1] = (whole[-1][0], max(whole[-1][1], ended))
        else:
            whole.append((began, ended))
    return whole


def lapses(history: History, client: Client) -> list[Span]:
    """When it went unheard for half a lease, by a stall or a cut of its own."""
    spans = client.stalls + faults_of(history, client.host, CUTS)
    if client.host in history.setting("proxied_hosts", list[str]()):
        spans += [stall for each in history.clients if each.interface == "conductor" for stall in each.stalls]
    return [(began, ended) for began, ended in joined(spans) if ended - began >= lease(history) // 2]


def revocations_have_causes(history: History, verdict: Verdict) -> None:
    """With a short lease on a busy machine, those that have none are only counted."""
    if not history.has_every_fault():
        return
    judged = verdict.quiet or lease(history) >= LONG_LEASE
    aftermath, unexplained = AFTERMATH if verdict.quiet else LIMIT_WHEN_BUSY, set()
    for client in history.clients:
        if client.interface in VICTIMS:
            continue
        causes = lapses(history, client) + faults_of(history, client.host, REVOCATIONS)
        for call in client.calls.values():
            explained = call["result"] != "revoked" or overlaps(causes, call, aftermath)
            explained = explained or repeats_a_loss(call)
            if judged:
                verdict.require(explained, "nobody revoked it, and it was heard within its lease", call)
            elif not explained:
                unexplained.add(client)
    verdict.worst = f"{len(unexplained)} peers unexplained" if unexplained else ""
