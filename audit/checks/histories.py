"""A verdict means nothing if a record is missing."""

from audit.checks.verdict import Verdict
from audit.record import History


def none_is_missing(history: History, verdict: Verdict) -> None:
    """`prepare` names the hosts, and each host's conductor notes how much each of its clients wrote."""
    verdict.require(bool(history.calls("scenario")), "the record of `prepare` is missing")
    loaded = {call.client.host for call in history.calls("load") if call.ok}
    for host in history.setting("hosts", list[str]()):
        verdict.require(host in loaded, f"no record shows that the load of {host} ran to its end")
    sizes = {client.name: client.size for client in history.clients}
    for end in history.calls("exit"):
        verdict.require(sizes.get(end["record"], 0) >= end["size"], "its record is missing or cut short", end)
