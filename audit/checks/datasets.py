"""A dataset's rows. Clients drop none that they have not scanned, and a last one scans the rest."""

from collections import defaultdict

from audit.checks.verdict import HighWater, Verdict
from audit.record import Call, History


def scans(history: History) -> list[Call]:
    return [call for call in history.calls("scan") if call.ok]


def starts(history: History) -> dict[str, set[int]]:
    """For each word, the number of its first row, by every scan that saw any of its rows."""
    found = defaultdict(set)
    for scan in scans(history):
        for number, word, part, _ in scan["runs"]:
            found[word].add(number - part)
    return found


def ends_seen(history: History) -> HighWater:
    found, committed = starts(history), [call for call in history.calls("ingest") if call.ok]
    ends = [("", number + call["count"], call) for call in committed for number in found[call["row"]]]
    return HighWater(ends + [("", scan["range"][1], scan) for scan in scans(history)])


def rows_land_once(history: History, verdict: Verdict) -> None:
    """Whatever became of its writer, a batch is there whole, side by side and once, or not at all."""
    found, calls = starts(history), {call["row"]: call for call in history.calls("ingest")}
    for word, call in calls.items():
        allowed = {"committed": [1], "not_committed": [0]}.get(call.get("outcome", ""), [0, 1])
        verdict.require(len(found[word]) in allowed, f"it is at {found[word]}", call)
        if call["submits"] and call["result"] != "lost":
            lasting = call["result"] in ("ok", "column_full", "refused")
            verdict.require(lasting, "the library should have settled it and tried again", call)
    end = 0
    for number, word in sorted((number, word) for word in found for number in found[word]):
        verdict.require(word in calls, f"nobody added {word}, which is at {number}")
        verdict.require(number == end, f"{word} is at {number}, and the rows before it end at {end}")
        end = number + (calls[word]["count"] if word in calls else 1)
    verdict.worst = f"{end} rows"


def snapshots_are_consistent(history: History, verdict: Verdict) -> None:
    """A scan has every row of its range, which ends with a whole batch and has all that were committed."""
    seen, counts = ends_seen(history), {call["row"]: call["count"] for call in history.calls("ingest")}
    for scan in scans(history):
        (first, end), runs = scan["range"], scan["runs"]
        gapless = [run[0] for run in runs] + [end] == [first] + [run[0] + run[3] for run in runs]
        verdict.require(gapless and first == scan.get("from", first), "it has a gap", scan)
        for _, word, part, count in runs:
            verdict.require(part + count == counts.get(word), f"it has only a part of {word}", scan)
        if last := seen.before("", scan):
            verdict.require(end >= last[0], "it lacks rows that were there before it began", last[1], scan)


def retention_drops_what_it_names(history: History, verdict: Verdict) -> None:
    drops = history.calls("drop")
    named = {0, *(call["before"] for call in drops)}
    furthest, dropped = max(named), HighWater(("", call["before"], call) for call in drops if call.ok)
    for scan in history.calls("scan"):
        if scan["result"] == "truncated":
            verdict.require(scan.get("from", 0) < furthest, "nobody dropped those rows", scan)
        elif scan.ok:
            verdict.require("from" in scan or scan["range"][0] in named, "no call dropped just those", scan)
            if last := dropped.before("", scan):
                verdict.require(scan["range"][0] >= last[0], "dropped rows are back", last[1], scan)
