"""Forgeries. Each changes one call of a true record, so that it breaks one promise."""

from collections.abc import Callable, Iterator
from itertools import pairwise

from audit.checks import backups, columns, ledger, locks, progress, raw, submits
from audit.record import NEVER, SECOND, Call, Fields, History
from audit.workload import KEPT, LEDGERS

# A doctor offers calls, each with the fields to change. The first is used.
Forgeries = Iterator[tuple[Call, Fields]]
Doctor = Callable[[History], Forgeries]


def changing(operation: str, having: Fields, **changes: object) -> Doctor:
    def doctor(history: History) -> Forgeries:
        for call in reversed(history.calls(operation)):
            if having.items() <= call.items():
                yield call, changes

    return doctor


def lose_a_record(history: History) -> Forgeries:
    for end in history.calls("exit"):
        if end["size"]:
            yield end, {"record": "elsewhere"}


def prolong_a_write(history: History) -> Forgeries:
    """It is moved to before any fault."""
    for call in history.calls("write"):
        yield call, {"result": "ok", "start": -3600 * SECOND, "end": 0}


def busiest_grants(history: History) -> list[Call]:
    grants = history.grants()
    return max((grants[name] for name in LEDGERS + KEPT), key=len)


def repeat_an_epoch(history: History) -> Forgeries:
    for earlier, later in pairwise(busiest_grants(history)):
        yield later, {"epoch": earlier["epoch"]}


def lower_an_epoch(history: History) -> Forgeries:
    for earlier, later in pairwise(busiest_grants(history)):
        if earlier.client.machine == later.client.machine and earlier["end"] < later["start"]:
            yield later, {"epoch": 0}


def land_a_late_write(history: History) -> Forgeries:
    for grants in (grants for name, grants in history.grants().items() if not name.startswith("scratch/")):
        failed = [call for grant in grants for call in grant.under if call["op"] == "write" and not call.ok]
        readings = list(ledger.replay(grants, recreated=False))
        if failed and readings and failed[0]["stamp"] not in readings[-1].call["words"]:
            yield readings[-1].call, {"words": [failed[0]["stamp"]] * len(readings[-1].call["words"])}


def serve_a_stale_read(history: History) -> Forgeries:
    for first, second in pairwise(ledger.replay(busiest_grants(history), recreated=False)):
        if first.grant is second.grant:
            yield second.call, {"words": first.call["words"]}


def show_old_bytes(history: History) -> Forgeries:
    for grant in history.grants()["scratch/0"]:
        for call in grant.under:
            if call["op"] == "read" and call.ok:
                yield call, {"words": [-1]}


def hide_a_death(history: History) -> Forgeries:
    for earlier, later in locks.successions(history):
        if locks.unlock_of(earlier) is None or any(
            call["result"] == "revoked" for call in earlier.under[:-1]
        ):
            yield later, {"dirty": False}


def raise_a_false_alarm(history: History) -> Forgeries:
    for earlier, later in locks.successions(history):
        unlock = locks.unlock_of(earlier)
        if unlock is not None and unlock.ok and not later["dirty"] and later["epoch"] == earlier["epoch"] + 1:
            yield later, {"dirty": True}


def revive_a_guard(history: History) -> Forgeries:
    for grant in history.calls("lock"):
        for call in [call for call in grant.under if call["result"] == "revoked"][1:]:
            yield call, {"result": "ok"}


def outlive_a_revocation(history: History) -> Forgeries:
    for _, call in locks.calls_after_revocation(history):
        yield call, {"result": "ok"}


def hide_the_holder(history: History) -> Forgeries:
    for look in history.calls("waiters"):
        if look.ok and look["peers"]:
            yield look, {"holders": []}


def revoke_in_haste(history: History) -> Forgeries:
    for call in history.calls("reclaim"):
        if call.ok and call["detection"]:
            yield call, {"taken": call["unrevoked"] + call["detection"] // 2}


def use_a_deleted_domain(history: History) -> Forgeries:
    for client in history.clients:
        removals = [call for call in client.calls.values() if call["op"] == "remove" and call.ok]
        for call in (
            call for call in client.calls.values() if call["result"] == "deleted" and "handle" in call
        ):
            opened = client.calls[call["handle"]]
            if any(
                r["domain"] == call["domain"]
                and opened["n"] < r["n"]
                and opened["end"] < r["start"]
                and r["end"] < call["start"]
                for r in removals
            ):
                yield call, {"result": "ok"}


def share_a_life(history: History) -> Forgeries:
    for earlier, later in pairwise(life for life in history.calls("life") if life.ok):
        if earlier.client is not later.client:
            yield later, {"identity": earlier["identity"]}


def kill_a_command(history: History) -> Forgeries:
    for call in history.calls("append"):
        if "wait" in call:
            yield call, {"result": "killed", "start": 0, "end": 0}


def starve_a_waiter(history: History) -> Forgeries:
    """The last waiter is made to have been seen before the first grant."""
    for look, _, _ in sorted(progress.waits(history), key=lambda wait: -wait[2]):
        yield look.client.calls[look["guard"]], {"epoch": 0}


def delay(operation: str, time: str, having: str) -> Doctor:
    def doctor(history: History) -> Forgeries:
        for call in history.calls(operation):
            if call.ok and having in call:
                yield call, {time: call[time] + 3600 * SECOND}

    return doctor


def lose_one_column_of_a_row(history: History) -> Forgeries:
    for call in history.calls("append"):
        if call.get("outcome") == "committed" and len(call["domains"]) == 1:
            yield call, {"result": "lost", "outcome": None, "domains": [*call["domains"], "column/another"]}


def show_a_draft(history: History) -> Forgeries:
    for call in columns.reads(history, locked=False):
        if call["rows"]:
            position, epoch, _, size = call["rows"][0]
            yield call, {"rows": [[position, epoch, "draft", size], *call["rows"][1:]]}


def turn_a_tail_back(history: History) -> Forgeries:
    for call in sorted(history.calls("bounds"), key=lambda call: -int(call.get("tail", 0))):
        yield call, {"tail": 0}


def reorder_two_rows(history: History) -> Forgeries:
    """A peer's last row is made to have been handed over before its first."""
    for calls in submits.queues(history).values():
        committed = [call for call in calls if call.ok]
        if committed and committed[0]["end"] < committed[-1]["start"]:
            yield committed[-1], {"start": 0, "handed": 0}


def slip_a_row_into_a_hold(history: History) -> Forgeries:
    for call in columns.reads(history, locked=True):
        if call["rows"]:
            yield call, {"next": call["rows"][-1][0]}


def split_a_submission(history: History) -> Forgeries:
    rows = [call for call in history.calls("append") if call.ok and "submission" in call]
    for first, last in zip(rows[:1], rows[-1:]):
        yield last, {"submission": first["submission"]}


def land_after_a_revocation(history: History) -> Forgeries:
    archive = columns.Archive(history)
    for revocation, call in submits.barred_rows(history):
        if archive.places(call["row"]):
            yield revocation, {"tails": dict.fromkeys(revocation["tails"], 0)}


def land_after_the_next_owner(history: History) -> Forgeries:
    for look in sorted(submits.looks_under_guards(history), key=submits.guard_epoch, reverse=True):
        yield look, {"tail": 0}


def lose_a_step(history: History) -> Forgeries:
    landed = raw.landings(history)
    for call in history.calls("write"):
        if landed.get(call.get("transaction", "")) == {True} and call.ok:
            yield call, {"stamp": 0}


def back_up_too_early(history: History) -> Forgeries:
    """The first copy is made to have been begun after everything else."""
    for backup, _ in backups.copies(history):
        yield backup, {"start": NEVER}


def drop_a_run(history: History) -> Forgeries:
    for scan in history.calls("scan"):
        if scan.get("runs"):
            yield scan, {"runs": scan["runs"][1:]}


def drop_too_much(history: History) -> Forgeries:
    for call in history.calls("truncate"):
        if call.ok:
            yield call, {"before": call["before"] - 1}
