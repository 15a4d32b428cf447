"""Reads with no lock, transactions and growth."""

from bisect import bisect_right
from collections import defaultdict

from audit.checks import ledger
from audit.checks.columns import Archive
from audit.checks.locks import ended_dirty, unlock_of
from audit.checks.verdict import HighWater, Verdict
from audit.record import Call, History, by_domain
from audit.workload import LEDGERS


def releases(history: History) -> HighWater:
    unlocks = ((grant, unlock_of(grant)) for grant in history.calls("lock") if grant.ok)
    return HighWater((each["domain"], each["epoch"], end) for each, end in unlocks if end and end.ok)


def peeks_show_what_an_owner_left(history: History, verdict: Verdict) -> None:
    peeks, released = by_domain([call for call in history.calls("peek") if call.ok]), releases(history)
    grants = history.grants()
    for name in LEDGERS:
        epochs, states = [grant["epoch"] for grant in grants[name]], ledger.left_by_each(grants[name])
        for peek in peeks[name]:
            count = bisect_right(epochs, peek["epoch"])
            last = [grants[name][count - 1]] if count else []
            wrong = states[count].surprises(peek["words"])
            verdict.require(not wrong, f"those owners did not leave {wrong} there", *last, peek)
            verdict.require(peek["dirty"] or not any(map(ended_dirty, last)), "it was not told", *last, peek)
            if newest := released.before(name, peek):
                verdict.require(peek["epoch"] >= newest[0], "it is older than a release", newest[1], peek)


def landings(history: History) -> dict[str, set[bool]]:
    """For each transaction, whether the next owner to look found each word that it wrote, and each cut."""
    found: dict[str, set[bool]] = defaultdict(set)
    for grants in history.grants().values():
        pending: list[Call] = []
        for call in (call for grant in grants for call in grant.under):
            if "transaction" in call:
                pending.append(call)
            elif call["op"] in ("write", "truncate"):
                pending = []
            elif call["op"] in ("read", "rows") and call.ok:
                for step in pending:
                    found[step["transaction"]] |= traces(step, call)
                pending = []
    return found


def traces(step: Call, look: Call) -> set[bool]:
    if step["op"] == "truncate":
        return {(look["rows"][0][0] if look["rows"] else look["next"]) == step["before"]}
    return {look["words"][step["first"] + index] == step["stamp"] for index in range(step["count"])}


def transactions_are_whole(history: History, verdict: Verdict) -> None:
    archive, landed, cut_short = Archive(history), landings(history), 0
    for call in history.calls("append"):
        if "transaction" in call:
            there = bool(archive.places(call["row"]))
            found = landed[call["transaction"]]
            verdict.require(found <= {there}, f"its row landed: {there}; its other steps: {found}", call)
            cut_short += call.get("outcome") not in ("committed", "not_committed")
    for call in history.calls("accounts"):
        verdict.require(not call.get("clashes"), "an owner or a reader met half a transaction", call)
    turns = sum(call.get("turns", 0) for call in history.calls("accounts"))
    verdict.worst = f"{cut_short} cut short, {turns} turns in sprints"


def growth_is_seen(history: History, verdict: Verdict) -> None:
    """The other checks show that a domain keeps its bytes and rows."""
    for call in (call for call in history.calls("grow") if call.ok):
        verdict.require(call["size"] >= call["asked"], "it is smaller than was asked", call)
        verdict.require(call["blank"], "its new bytes are not zeros", call)
