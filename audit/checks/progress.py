"""Fairness, reclaim, deadlines, and that nothing is left stuck."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from operator import itemgetter

from audit.checks.verdict import Verdict
from audit.record import NEVER, SECOND, Call, Client, History
from audit.workload import BEAT, LEDGERS, LIMIT_WHEN_BUSY

RECLAIM_LIMIT = SECOND // 4
LATENESS_LIMIT = SECOND // 10
LATENESS_LIMIT_WITH_SERVERS = SECOND * 3 // 10  # A silent word server is given up to 250 ms.
LASTING_PEERS = {"c++", "c", "python", "pulse", "backup"}
NEEDS_A_LIFE = {"joined", "lock", "read", "write", "check", "append", "pulse", "backup"}


def waits(history: History) -> list[tuple[Call, Call, int]]:
    """Each look at the queue, with a waiter's call and the least epoch that its grant can have had.

    The waiter's call is known by the clock, so only waiters on the holder's own machine are followed. A peek
    or a growth may be the call that waits. A peek may queue more than once, and its grants are not on record.
    """
    recorded = {grant["epoch"] for grant in history.grants()[LEDGERS[0]]}
    locks: dict[tuple[str, str, int], list[Call]] = defaultdict(list)
    for call in history.calls("lock", "peek", "grow"):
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
            if calls and all(call.ok and call.get("epoch", 0) > held for call in calls):
                served = min(calls, key=itemgetter("epoch"))
                peeks = any(call["op"] == "peek" for call in calls)
                unrecorded = (each for each in range(held + 1, served["epoch"]) if each not in recorded)
                found.append((look, served, next(unrecorded, served["epoch"]) if peeks else served["epoch"]))
    return found


def censuses_around(history: History, served: Call) -> list[Call]:
    """The lists of peers from the last that was complete a beat before the wait, to the first after it."""
    censuses = [
        call
        for call in history.calls("census", "waiters")
        if call.get("peers") and call.client.machine == served.client.machine
    ]
    first = max((call["start"] for call in censuses if call["end"] < served["start"] - BEAT), default=0)
    last = min((call["start"] for call in censuses if call["start"] > served["end"]), default=NEVER)
    return sorted((call for call in censuses if first <= call["start"] <= last), key=itemgetter("start"))


def may_have_lived(client: Client, censuses: list[Call], served: Call) -> bool:
    """A client that is revoked goes on making calls, or stands still between two. That is no sign of life."""
    if any([client.host, client.pid] in census["peers"] for census in censuses):
        return True
    since = censuses[0]["start"] if censuses and censuses[0]["end"] < served["start"] - BEAT else 0
    until = censuses[-1]["end"] if censuses and censuses[-1]["start"] > served["end"] else NEVER
    return any(
        call.ok and call["op"] in NEEDS_A_LIFE and since <= call["end"] and call["start"] <= until
        for call in client.calls.values()
    )


def ended(command: Call, history: History) -> int:
    """When its process had gone. One that never returned went with its client."""
    last = (command.under or [command])[-1]
    exits = (end["end"] for end in history.calls("exit") if end["record"] == command.client.name)
    return int(next(exits, NEVER) if last["result"] == "lost" else last["end"])


def unseen_commands(history: History, found: set[tuple[str, int]], served: Call) -> int:
    """Each is a peer of its own, and counts until the others know that it has gone, a beat after its end."""
    count = 0
    for client in history.clients:
        if client.interface == "command" and client.machine == served.client.machine:
            count += sum(
                call["start"] <= served["end"] and served["start"] - BEAT <= ended(call, history)
                for call in client.calls.values()
                if call["op"] in ("lock", "append", "settle")
            )
    others = {(each.host, each.pid) for each in history.clients if each.interface != "command"}
    return max(0, count - len(found - others))


def live_peers(history: History, look: Call, served: Call, passers: list[Call]) -> int:
    """Those that the look found, and those that it missed because they came or went during the wait."""
    found = {(host, pid) for host, pid in look["peers"]}
    found |= {(call.client.host, call.client.pid) for call in passers}
    missed = [
        client
        for client in history.clients
        if client.interface in LASTING_PEERS
        and client.machine == served.client.machine
        and (client.host, client.pid) not in found
        and client.made_calls_between(served["start"], served["end"])
    ]
    censuses = censuses_around(history, served) if missed else []
    lasting = sum(may_have_lived(client, censuses, served) for client in missed)
    return len(found) + lasting + unseen_commands(history, found, served)


def waiters_are_served(history: History, verdict: Verdict) -> None:
    grants = history.grants()[LEDGERS[0]]
    epochs = [grant["epoch"] for grant in grants]
    most = 0
    for look, served, epoch in waits(history):
        held = look.client.calls[look["guard"]]["epoch"]
        first, end = bisect_right(epochs, held), bisect_left(epochs, epoch)
        passers = grants[first:end]
        peers = live_peers(history, look, served, passers)
        verdict.require(len(passers) <= peers, f"passed {len(passers)} times", look, served)
        most = max(most, len(passers))
    verdict.worst = f"{most} grants"


def reclaim_limit(verdict: Verdict) -> int:
    return RECLAIM_LIMIT if verdict.quiet else LIMIT_WHEN_BUSY


def domains_are_reclaimed(history: History, verdict: Verdict) -> None:
    """Where no operator revokes the holder, the limit starts once `dead_after` has passed."""
    times = [
        (call.client.running_time(call["unrevoked"], call["taken"]) - call["detection"], call)
        for call in history.calls("reclaim")
        if call.ok
    ]
    for taken, call in times:
        verdict.require(not call["early"], "a domain was taken from a holder in good health", call)
        verdict.require(taken <= reclaim_limit(verdict), f"it took up to {taken / 1e6:.0f} ms", call)
    verdict.worst = f"{max((taken for taken, _ in times), default=0) / 1e6:.0f} ms"


def domains_are_swept(history: History, verdict: Verdict) -> None:
    """The true time lies between two bounds, and the upper one is judged."""
    for call in sorted((call for call in history.calls("sweep") if call.ok), key=itemgetter("at_most")):
        verdict.worst = f"{call['held']} in {call['at_least'] / 1e6:.0f} to {call['at_most'] / 1e6:.0f} ms"
        verdict.require(call["at_most"] <= reclaim_limit(verdict), f"it took too long: {verdict.worst}", call)
        verdict.require(call["freed"] == call["held"] > 0, "not all were freed as dirty", call)
        verdict.require(call.get("seen", call["held"]) == call["held"], "the lock lines say otherwise", call)


def sweeps_repair_once(history: History, verdict: Verdict) -> None:
    """On a busy machine a sweeper may be revoked in mid-repair, which calls for another."""
    sweeps = [call for call in history.calls("sweep") if call.ok]
    for call in sweeps if verdict.quiet else []:
        verdict.require(not call["repeated"], "domains were repaired more than once", call)
    verdict.worst = f"{max((call['repeated'] for call in sweeps), default=0)} repeated"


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
            late = call.client.running_time(call["start"], call["end"]) - call["timeout"]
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


def silence_is_awaited(history: History, verdict: Verdict) -> None:
    """Silence counts from the last beat, which may be two beats old. On a busy machine it may be any age."""
    for call in history.calls("reclaim"):
        if call.ok and call["detection"] and verdict.quiet:
            waited = call["taken"] - call["unrevoked"]
            verdict.require(waited >= call["detection"] * 7 // 8, "it was revoked before dead_after", call)
