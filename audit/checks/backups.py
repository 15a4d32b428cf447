"""Backups that were taken under load, and restored."""

from bisect import bisect_right

from audit.checks import datasets, ledger
from audit.checks.columns import Archive, Row
from audit.checks.locks import unlock_of
from audit.checks.verdict import HighWater, Verdict
from audit.record import Call, History
from audit.workload import LEDGERS


def copies(history: History) -> list[tuple[Call, Call]]:
    return [(copy.client.calls[copy["backup"]], copy) for copy in history.calls("copy") if copy.ok]


def last_writer(copy: Call, name: str) -> int:
    return int(max(copy["ledgers"][name]) // 4)


def judge_ledgers(history: History, verdict: Verdict) -> None:
    for name in LEDGERS:
        grants = history.grants()[name]
        epochs, states = [grant["epoch"] for grant in grants], ledger.left_by_each(grants)
        writers = (grant for grant in grants if any(c["op"] == "write" and c.ok for c in grant.under))
        ends = ((grant, unlock_of(grant)) for grant in writers)
        written = HighWater((name, grant["epoch"], end) for grant, end in ends if end and end.ok)
        for backup, copy in copies(history):
            wrong = states[bisect_right(epochs, last_writer(copy, name))].surprises(copy["ledgers"][name])
            verdict.require(not wrong or name in backup["held"], f"no owner left {wrong} in {name}", copy)
            if last := written.before(name, backup):
                verdict.require(last_writer(copy, name) >= last[0], f"{name} is too old", last[1], copy)


def judge_rows(history: History, verdict: Verdict) -> None:
    """A column that is empty in the copy does not show where it ends."""
    archive, steps = Archive(history), [call for call in history.calls("write") if "transaction" in call]
    ordered = {name: sorted(rows, key=lambda row: row.position) for name, rows in archive.rows.items()}
    committed = [call for call in history.calls("append") if call.get("outcome") == "committed"]
    seen = HighWater(
        (name, row.position, call) for call in committed for name, row in archive.places(call["row"])
    )
    joint = [archive.places(call["row"]) for call in history.calls("append") if len(call["domains"]) > 1]
    for backup, copy in copies(history):
        columns = {name: [Row(*row) for row in rows] for name, rows in copy["columns"].items() if rows}
        ends = {name: rows[-1].position for name, rows in columns.items()}
        for name, rows in columns.items():
            true = [row for row in ordered[name] if rows[0].position <= row.position <= ends[name]]
            verdict.require(rows == true, f"{name} never had just those rows", copy)
            if last := seen.before(name, backup):
                verdict.require(ends[name] >= last[0], f"{name} lacks a row", last[1], copy)
        for places in joint:
            there = {row.position <= ends[name] for name, row in places if name in ends}
            verdict.require(len(there) < 2, "a row is in only some of its columns", copy)
        for step in steps:
            grant = step.client.calls[step["guard"]]
            wrote = last_writer(copy, grant["domain"]) >= grant["epoch"]
            places = archive.places(step["transaction"])
            there = {row.position <= ends[name] for name, row in places if name in ends}
            verdict.require(there <= {wrote}, "it has half a transaction", step, copy)


def judge_dataset(history: History, verdict: Verdict) -> None:
    found, seen = datasets.starts(history), datasets.ends_seen(history)
    counts = {call["row"]: call["count"] for call in history.calls("ingest")}
    for backup, copy in copies(history):
        for number, word, part, count in copy["runs"]:
            whole = found[word] == {number - part} and part + count == counts.get(word)
            verdict.require(whole, f"the dataset never had just those rows of {word}", copy)
        if copy["runs"] and (last := seen.before("", backup)):
            number, _, _, count = copy["runs"][-1]
            verdict.require(number + count >= last[0], "the dataset lacks rows", last[1], copy)


def copies_show_one_moment(history: History, verdict: Verdict) -> None:
    highest = max((call["epoch"] for call in history.calls("lock") if call.ok), default=0)
    for backup, copy in copies(history):
        verdict.require(not copy["faults"], "fablock check found a fault", copy)
        verdict.require(not copy["losses"] or backup["held"], "the restore found a loss", backup, copy)
        verdict.require(len(set(copy["accounts"])) == 1, "it has half a transaction", copy)
        fresh = all(epoch > highest and dirty for epoch, dirty in copy["grants"])
        verdict.require(fresh, "an epoch may be granted again, or a domain is clean", copy)
    for failure in history.calls("leftovers"):
        verdict.require(not failure["files"], "a failed backup left a file", failure)
    if copies(history):
        for judge in (judge_ledgers, judge_rows, judge_dataset):
            judge(history, verdict)
    verdict.worst = f"{len(copies(history))} of {len(history.calls('backup'))} finished"
