"""Failures: that the manual has each of them, and that each has a cause."""

import signal
from collections.abc import Container, Iterable

from audit.checks.verdict import Verdict
from audit.record import SECOND, Call, Client, History
from audit.workload import LIMIT_WHEN_BUSY, START_AGAIN

ALWAYS_POSSIBLE = {"ok", "lost", "unseen", "revoked"}
POSSIBLE_WITH_SERVERS = {"unavailable", "refused", "fenced"}
ALSO_POSSIBLE = {
    "lock": {"timeout", "busy", "deleted"},
    "unlock_again": {"not_held"},
    "open": {"timeout"},
    "remove": {"timeout", "not_found"},
    "append": {"timeout", "column_full", "unknown", "deleted", "killed"},
    "flush": {"column_full", "cancelled"},
    "settle": {"timeout", "deleted", "killed"},
    "ingest": {"timeout", "column_full"},
    "scan": {"timeout", "truncated"},
    "drop": {"timeout"},
    "peek": {"timeout"},
    "grow": {"timeout"},
    "backup": {"timeout"},
    "pulse": {"unknown_outcome"},
    "bounds": {"timeout"},
    "rows": {"timeout", "truncated"},
}
WRONG_DISKS = {"copied_disk", "old_disk", "empty_disk"}
AFTERMATH = SECOND // 2  # A client may rest, reconnect and rejoin before it tells of a fault.
AFTERMATH_OF_REFUSAL = 2 * SECOND  # A refused peer tries again about once a second.

Span = tuple[int, int]


def only_documented_errors(history: History, verdict: Verdict) -> None:
    doomed = {call["row"] for call in history.calls("append") if "doomed" in call}
    always = ALWAYS_POSSIBLE | (POSSIBLE_WITH_SERVERS if history.has_servers() else set())
    for call in history.calls():
        if call["result"] != "ok" and call["op"] != "drill":
            documented = call["result"] in always or call["result"] in ALSO_POSSIBLE.get(call["op"], ())
            documented |= call["result"] == "cancelled" and (call.get("stops", False) or "tied" in call)
            documented |= call["result"] == "column_full" and "transaction" in call
            documented |= call["result"] == "not_held" and "tied" in call
            misplaced = call["result"] == "deleted" and "handle" not in call and call.get("row") not in doomed
            verdict.require(documented and not misplaced, "the manual has no such result", call)
    for end in history.calls("exit"):
        verdict.require(end["status"] in (0, START_AGAIN, -signal.SIGKILL, -end["sent"]), "it crashed", end)


def overlaps(spans: Iterable[Span], call: Call, aftermath: int) -> bool:
    """A guard's calls can fail for anything since its grant."""
    start = call.client.calls[call.get("guard", call["n"])]["start"]
    return any(began <= call["end"] and start <= ended + aftermath for began, ended in spans)


def repeats_a_loss(call: Call) -> bool:
    """A flush reports what was lost since its thread's last one, however long ago that was, and losses whose
    receipts are unread. A submission's call ends as its receipt is read, and its cause is judged there."""
    if call["op"] != "flush":
        return False
    earlier = [each for each in call.client.calls.values() if each["start"] < call["end"]]
    flushes = (each for each in earlier if each["op"] == "flush" and each.get("thread") == call.get("thread"))
    since = max((each["start"] for each in flushes if each is not call), default=0)
    return any(
        each["result"].replace("fenced", "revoked") == call["result"] and each["end"] > since
        for each in earlier
        if "submission" in each or each.get("submits")
    )


def faults_of(history: History, host: str, kinds: Container[str] | None = None) -> list[Span]:
    return [
        (call["start"], call["end"])
        for call in history.calls("fault")
        if host in call.get("hosts", ()) and (kinds is None or call["kind"] in kinds)
    ]


def silences(history: History, host: str, stalled: Iterable[Client]) -> list[Span]:
    """When a fault struck a host or its servers, or some clients were kept from running."""
    return faults_of(history, host) + [stall for client in stalled for stall in client.stalls]


def kills(history: History) -> list[tuple[Call, str, list[Client]]]:
    """Each SIGKILL that the audit did not send, with the victim's host and whatever record it kept."""
    commands = [
        (call, call.client.host, [call.client]) for call in history.calls() if call["result"] == "killed"
    ]
    return commands + [
        (end, end["host"], [client for client in history.clients if client.pid == end["pid"]])
        for end in history.calls("exit")
        if end["status"] == -signal.SIGKILL != -end["sent"]
    ]


def only_revocation_kills(history: History, verdict: Verdict) -> None:
    """A victim cannot note the stall that ends it, so on a busy machine any client's stall stands for it."""
    for call, host, victims in kills(history):
        spans = silences(history, host, victims if verdict.quiet else history.clients)
        explained = history.back_end() == "direct" and overlaps(spans, call, AFTERMATH)
        verdict.require(explained, "it was killed, and no revocation on a direct region explains it", call)


def failures_have_causes(history: History, verdict: Verdict) -> None:
    """A busy machine can silence a server unnoticed, so there only refusals are judged."""
    disks = [(call["start"], call["end"]) for call in history.calls("fault") if call["kind"] in WRONG_DISKS]
    aftermath = AFTERMATH_OF_REFUSAL if verdict.quiet else LIMIT_WHEN_BUSY
    for client in history.clients:
        silent = silences(history, client.host, [client])
        for call in client.calls.values():
            if call["result"] == "refused":
                explained = overlaps(disks, call, aftermath) or repeats_a_loss(call)
                verdict.require(explained, "no server had a wrong disk", call)
            elif call["result"] == "unavailable" and verdict.quiet and history.has_every_fault():
                verdict.require(overlaps(silent, call, AFTERMATH), "no fault or stall explains it", call)
