"""Tells a change that the fence refused from the end of a life. Both give `revoked`.

A silent server can cost a process one guard while its life goes on. The changes that were bound to that guard
are then refused, even those of another thread under a guard that is still good: see docs/leaders.md.
"""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

Fields = Mapping[str, Any]
LONGEST_SILENCE = 2 * 10**9  # An unlock fails once its server has been silent for so long.
UNRECORDED_GUARDS = ("sprint", "accounts")


class Loss(NamedTuple):
    guard: int | None
    opened: int
    closed: int


def losses(calls: Mapping[int, Fields]) -> Iterator[Loss]:
    """The guards of one process that a silent server can have cost it."""
    for call in calls.values():
        outlasted = call["result"] != "lost" and call["end"] - call["start"] >= LONGEST_SILENCE
        if call["op"] == "unlock":
            if call["result"] == "unavailable" or (call["result"] == "unseen" and outlasted):
                yield Loss(call["guard"], calls[call["guard"]]["start"], call["end"])
        elif call["op"] in UNRECORDED_GUARDS and outlasted:
            yield Loss(None, call["start"], call["end"])
        elif call["op"] == "append" and "transaction" in call and call["result"] == "unavailable":
            settled = max(each["end"] for each in calls.values() if each.get("row") == call["row"])
            yield Loss(None, call["start"], settled)  # Its guards stay open until then.


def is_bound(call: Fields, interface: str) -> bool:
    """The C++ client's columns are independent, but for its rows under a guard."""
    if call["op"] == "append":
        return interface == "c" or "holding" in call or "abandoned" in call
    return call["op"] in ("write", "truncate", "remove", "grow")


def proves_dead(calls: Mapping[int, Fields], guard: int, since: int, interface: str) -> bool:
    """Whether it never worked again, and refused a call that no fence binds."""
    later = [call for call in calls.values() if call.get("guard") == guard and call["start"] >= since]
    refused = any(call["result"] == "revoked" and not is_bound(call, interface) for call in later)
    return refused and not any(call["result"] == "ok" for call in later)


def fenced(calls: Mapping[int, Fields], interface: str) -> Iterator[int]:
    """The numbers of the changes that such a loss explains. A dead guard has none."""
    lost, dead = list(losses(calls)), set()
    for number, call in calls.items():
        if call["result"] != "revoked" or (guard := call.get("guard", number)) in dead:
            continue
        # A thread that was handed a guard is still refused after the lost one has closed.
        began = calls[call.get("holding", guard)]["start"]
        met = (each for each in lost if each.opened <= call["end"] and began <= each.closed)
        explained = is_bound(call, interface) and any(each.guard != guard for each in met)
        if explained and not proves_dead(calls, guard, call["end"], interface):
            yield number
        else:
            dead.add(guard)
