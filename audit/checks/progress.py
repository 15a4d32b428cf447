"""Fairness, reclaim, deadlines, and that nothing is left stuck."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from operator import itemgetter

from audit.checks.verdict import Verdict
from audit.record import SECOND, Call, History
from audit.workload import LEDGERS

RECLAIM_LIMIT = SECOND // 4
LATENESS_LIMIT = SECOND // 10
LATENESS_LIMIT_WITH_SERVERS = SECOND * 3 // 10  # A silent word server is given up to 250 ms.
LIMIT_WHEN_BUSY = 20 * SECOND
LASTING_PEERS = {"c++", "c", "python"}


def waits(history: History) -> list[tuple[Call, Call]]:
    """Each look at the queue, with a waiter's grant after it.

    The waiter's call is known by the clock, so only waiters on the holder's own machine are followed.
    """
    locks: dict[tuple[str, str, int], list[Call]] = defaultdict(list)
    for call in history.calls("lock"):
        if call["domain"] == LEDGERS[0]:
            locks[call.client.machine, call.client.host, call.client.pid].append(call)
    found = []
    for look in history.calls("waiters"):
        for host, pid in look["waiters"] if look.ok else []:
            calls = [
                call
                for call in locks[look.client.machine, host, pid]
                if call["start"] < look["end"] and call["end"] > look["start"]
            ]
            # A call that gave up may have been the one that was seen.
            held = look.client.calls[look["guard"]]["epoch"]
            if calls and all(call.ok and call["epoch"] > held for call in calls):
                found.append((look, min(calls, key=itemgetter("epoch"))))
    return found


def live_peers(history: History, look: Call, served: Call, passers: list[Call]) -> int:
    """Those that the look found, and those that it missed because they came or went during the wait."""
    busy = [
        client
        for client in history.clients
        if client.interface in LASTING_PEERS
        and client.machine == served.client.machine
        and client.made_calls_between(served["start"], served["end"])
        and any(call.ok for call in client.calls.values())  # One that never joined is no peer.
    ]
    missed = {(client.host, client.pid) for client in busy + [call.client for call in passers]}
    return len(missed | {(host, pid) for host, pid in look["peers"]})


def waiters_are_served(history: History, verdict: Verdict) -> None:
    grants = history.grants()[LEDGERS[0]]
    epochs = [grant["epoch"] for grant in grants]
    most = 0
    for look, served in waits(history):
        held = look.client.calls[look["guard"]]["epoch"]
        first, end = bisect_right(epochs, held), bisect_left(epochs, served["epoch"])
        passers = grants[first:end]
        peers = live_peers(history, look, served, passers)
        verdict.require(len(passers) <= peers, f"passed {len(passers)} times", look, served)
        most = max(most, len(passers))
    verdict.worst = f"{most} grants"


def reclaim_limit(verdict: Verdict) -> int:
    return RECLAIM_LIMIT if verdict.quiet else LIMIT_WHEN_BUSY


def domains_are_reclaimed(history: History, verdict: Verdict) -> None:
    """Where no operator revokes the holder, the limit starts once `dead_after` has passed."""
    times = [(call.running_time() - call["detection"], call) for call in history.calls("reclaim") if call.ok]
    for taken, call in times:
        verdict.require(taken <= reclaim_limit(verdict), f"it took up to {taken / 1e6:.0f} ms", call)
    verdict.worst = f"{max((taken for taken, _ in times), default=0) / 1e6:.0f} ms"


def domains_are_swept(history: History, verdict: Verdict) -> None:
    """The true time lies between two bounds, and the upper one is judged."""
    for call in sorted((call for call in history.calls("sweep") if call.ok), key=itemgetter("at_most")):
        verdict.worst = f"{call['held']} in {call['at_least'] / 1e6:.0f} to {call['at_most'] / 1e6:.0f} ms"
        verdict.require(call["at_most"] <= reclaim_limit(verdict), f"it took too long: {verdict.worst}", call)
        verdict.require(call["dirty"] == call["held"] > 0, "some were freed as clean", call)


def snapshots_show_no_holder(history: History, verdict: Verdict) -> None:
    snapshots = [call for call in history.calls("snapshot") if call.ok]
    for call in snapshots:
        in_time = call["after"] <= reclaim_limit(verdict)
        verdict.require(
            in_time and call["freed"] == call["held"] > 0, "they were not all freed in time", call
        )
    verdict.worst = f"after {max((call['after'] for call in snapshots), default=0) / 1e6:.0f} ms at most"


def deadlines_are_kept(history: History, verdict: Verdict) -> None:
    quiet_limit = LATENESS_LIMIT_WITH_SERVERS if history.has_servers() else LATENESS_LIMIT
    limit = quiet_limit if verdict.quiet else LIMIT_WHEN_BUSY
    latest = 0
    for call in history.calls("lock", "append"):
        if "timeout" not in call or call["result"] == "lost":
            continue
        if call["result"] == "timeout":
            verdict.require(call["end"] - call["start"] >= call["timeout"], "it gave up early", call)
        # A commit that has begun is seen through.
        if call["end"] - call["start"] > call["timeout"] and (
            call["op"] == "lock" or call["result"] == "timeout"
        ):
            late = call.running_time() - call["timeout"]
            verdict.require(late <= limit, f"it returned {late / 1e6:.0f} ms late", call)
            latest = max(latest, late)
    verdict.worst = f"{latest / 1e6:.0f} ms late"


def commands_wait_as_told(history: History, verdict: Verdict) -> None:
    """A command neither gives up on a lock, nor leaves a row in doubt, before its --wait has run out."""
    for call in history.calls("lock", "append"):
        if "wait" in call and call["result"] != "lost":
            gave_up = call["result"] in ("timeout", "unknown")
            verdict.require(not gave_up or call["end"] - call["start"] >= call["wait"], "too early", call)


def nothing_stays_stuck(history: History, verdict: Verdict) -> None:
    """The conductor gives up on a client that does not finish, so here it is enough that some did."""
    farewells = [call for call in history.calls("farewell") if call.ok]
    finishes = [call for call in history.calls("finish") if call.ok]
    verdict.require(bool(farewells and finishes), "the last locks were never granted")
    for finish in finishes:
        verdict.require(not finish["faults"], "fablock check found a fault", finish)
    verdict.cases += len(farewells)
