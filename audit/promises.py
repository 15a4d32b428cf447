"""Every promise, with its check and a forgery that the check must reject. docs/audit.md has their wording."""

from collections.abc import Callable
from dataclasses import dataclass

from audit.checks import (
    backups,
    causes,
    columns,
    datasets,
    doctor,
    failover,
    histories,
    ledger,
    lives,
    locks,
    progress,
    raw,
    submits,
)
from audit.checks.doctor import Doctor, changing
from audit.checks.verdict import Verdict
from audit.record import SECOND, History
from audit.workload import USUAL_TIMEOUT


@dataclass(frozen=True)
class Promise:
    name: str
    check: Callable[[History, Verdict], None]
    doctor: Doctor
    needs_quiet: bool = False  # It judges nothing on a busy machine.

    def judge(self, history: History, quiet: bool) -> Verdict:
        verdict = Verdict(quiet)
        self.check(history, verdict)
        return verdict

    def rejects_forgery(self, history: History) -> bool:
        for call, changes in self.doctor(history):
            truth = dict(call)
            known = len(self.judge(history, quiet=True).violations) if self.needs_quiet else 0
            call.update(changes)
            rejected = len(self.judge(history, self.needs_quiet).violations) > known
            call.clear()
            call.update(truth)
            return rejected
        return False


def drilled(name: str) -> Promise:
    def check(history: History, verdict: Verdict) -> None:
        for step in history.calls("drill"):
            if step["promise"] == name:
                verdict.require(step["result"] in step["expected"], "the manual says otherwise", step)

    return Promise(name, check, changing("drill", {"promise": name}, result="something else"))


COMMITTED = {"result": "ok", "outcome": "committed"}
WAITED = {"wait": int(USUAL_TIMEOUT * SECOND)}

OF_RECLAIM = [
    Promise("reclaim", progress.domains_are_reclaimed, doctor.delay("reclaim", "taken", having="unrevoked")),
    Promise("sweep", progress.domains_are_swept, doctor.delay("sweep", "at_most", having="held")),
    Promise(
        "one-repair",
        progress.sweeps_repair_once,
        changing("sweep", {"result": "ok", "repeated": 0}, repeated=1),
        needs_quiet=True,
    ),
    Promise("revoke", locks.revocation_is_complete, doctor.outlive_a_revocation),
    Promise("loss-notices", locks.losses_are_told, changing("listen", {"heard": True}, heard=False)),
]

OF_LOCKS = [
    Promise("records", histories.none_is_missing, doctor.lose_a_record),
    Promise("one-owner", locks.one_owner, doctor.repeat_an_epoch),
    Promise("revoked-writes", ledger.revoked_writes_never_land, doctor.land_a_late_write),
    Promise("epochs", locks.epochs_rise, doctor.lower_an_epoch),
    Promise("visibility", ledger.owners_see_every_write, doctor.serve_a_stale_read),
    Promise("zeros", ledger.new_domains_are_blank, doctor.show_old_bytes),
    Promise("dirty", locks.dirty_is_told, doctor.hide_a_death),
    Promise("clean", locks.clean_is_told, doctor.raise_a_false_alarm),
    *OF_RECLAIM,
    Promise("detection", progress.silence_is_awaited, doctor.revoke_in_haste, needs_quiet=True),
    Promise("fairness", progress.waiters_are_served, doctor.starve_a_waiter),
    Promise("deadlines", progress.deadlines_are_kept, doctor.delay("lock", "end", having="timeout")),
    Promise("waits", progress.commands_wait_as_told, changing("append", WAITED, result="unknown", end=0)),
    Promise("lives", locks.lives_are_not_shared, doctor.share_a_life),
    Promise("dead-guards", locks.dead_guards_stay_dead, doctor.revive_a_guard),
    Promise("status", locks.status_shows_the_holder, doctor.hide_the_holder),
    Promise("deletion", locks.deletion_is_final, doctor.use_a_deleted_domain),
    Promise("fork", locks.children_inherit_nothing, changing("fork", {"result": "ok"}, status=256)),
    Promise("recovery", progress.nothing_stays_stuck, changing("finish", {"result": "ok"}, result="lost")),
    Promise("errors", causes.only_documented_errors, changing("lock", {"result": "ok"}, result="corrupt")),
    Promise("kills", causes.only_revocation_kills, doctor.kill_a_command),
    Promise(
        "causes", causes.failures_have_causes, changing("lock", {"result": "ok"}, result="refused", end=0)
    ),
    Promise(
        "lost-lives",
        lives.revocations_have_causes,
        changing("lock", {"result": "ok"}, result="revoked", end=0),
    ),
]

OF_SNAPSHOTS = [
    Promise("snapshots", progress.snapshots_show_no_holder, changing("snapshot", {"result": "ok"}, freed=0))
]

OF_COLUMNS = [
    Promise("committed", columns.committed_rows_are_there, changing("append", COMMITTED, row="vanished")),
    Promise(
        "not-committed",
        columns.refused_rows_are_absent,
        changing("append", COMMITTED, outcome="not_committed"),
    ),
    Promise("whole-rows", columns.rows_are_whole, doctor.lose_one_column_of_a_row),
    Promise("tokens", columns.settling_is_right, changing("settle", COMMITTED, outcome="not_committed")),
    Promise("lock-free-reads", columns.readers_see_committed_rows, doctor.show_a_draft),
    Promise("fresh-reads", columns.readers_are_up_to_date, doctor.turn_a_tail_back),
    Promise("truncation", columns.truncation_drops_what_it_names, doctor.drop_too_much),
]

SUBMITTED = {"queued": True, "result": "ok"}

OF_SUBMITS = [
    Promise("order", submits.rows_keep_their_order, doctor.reorder_two_rows),
    Promise("side-by-side", submits.submissions_are_whole, doctor.split_a_submission),
    Promise(
        "no-false-no",
        submits.refusals_are_true,
        changing("append", SUBMITTED, result="column_full", outcome="not_committed", end=0),
    ),
    Promise("receipts", submits.receipts_come_once, changing("receipts", {"result": "ok"}, tags=[0, 0])),
    Promise("holds", submits.no_row_enters_a_hold, doctor.slip_a_row_into_a_hold),
    Promise("guarded-rows", submits.guarded_rows_precede_the_next_owner, doctor.land_after_the_next_owner),
    Promise("offers", submits.rows_are_offered, changing("counts", {"result": "ok"}, rows=-1)),
    Promise("revoked-rows", submits.nothing_lands_after_a_revocation, doctor.land_after_a_revocation),
]

OF_RAW = [
    Promise("peeks", raw.peeks_show_what_an_owner_left, changing("peek", {"result": "ok"}, words=[1])),
    Promise("transactions", raw.transactions_are_whole, doctor.lose_a_step),
    Promise("growth", raw.growth_is_seen, changing("grow", {"result": "ok"}, size=0)),
    Promise("backups", backups.copies_show_one_moment, doctor.back_up_too_early),
]

OF_DATASETS = [
    Promise("dataset-rows", datasets.rows_land_once, changing("ingest", COMMITTED, outcome="not_committed")),
    Promise("dataset-scans", datasets.snapshots_are_consistent, doctor.drop_a_run),
    Promise(
        "retention", datasets.retention_drops_what_it_names, changing("scan", {"result": "ok"}, range=[-1, 0])
    ),
]

OF_MIRRORS = [
    Promise("failover", failover.stripe_is_served, changing("probe", {"result": "ok"}, status=69))
]

OF_CALM = [
    Promise("spared-lives", failover.no_life_ends, changing("lock", {"result": "ok"}, result="revoked")),
    Promise("spared-domains", failover.nothing_is_dirty, changing("append", SUBMITTED, dirty=True)),
    Promise("failover-wait", failover.waits_are_short, doctor.prolong_a_write),
]


def among_idlers() -> list[Promise]:
    """The holders' sections are in the record too."""
    names = ("one-owner", "revoked-writes", "epochs", "visibility", "dirty", "dead-guards", "errors")
    return OF_RECLAIM + [promise for promise in OF_LOCKS if promise.name in names]


def under_load(history: History) -> list[Promise]:
    """Columns can be judged only once their last rows have been read. Otherwise "recovery" fails."""
    finished = any(call.ok for call in history.calls("finish"))
    return (
        OF_LOCKS
        + OF_SNAPSHOTS * bool(history.calls("snapshot"))
        + (OF_COLUMNS + OF_SUBMITS + OF_RAW + OF_DATASETS) * finished
        + OF_MIRRORS * bool(history.calls("probe"))
        + OF_CALM * history.setting("calm", False)
    )
