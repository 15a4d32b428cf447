"""What the audit's judge takes for the cause of a life's end, on records that are made up."""
import json

import pytest

from audit.checks import causes, failover, lives, locks
from audit.checks.verdict import Verdict
from audit.record import SECOND, History

LONG, SHORT = (10 * SECOND, 12 * SECOND), (11 * SECOND, 11 * SECOND + SECOND // 4)


def call(number, operation, span, result="ok", **fields):
    return [dict(n=number, op=operation, start=span[0], **fields), dict(n=number, result=result, end=span[1])]


def violations(check, folder, *, fault=None, span=LONG, hosts=("alpha",), stalls=(), lease_ms=2000,
               proxied=(), tied_unlock=None, quiet=False):
    """One call of a client of alpha fails with `revoked`, at the end of the fault and the stalls."""
    records = {
        "conductor": call(1, "scenario", (0, 0), dead_after_ms=lease_ms, proxied_hosts=proxied),
        "victim": call(1, "lock", (12 * SECOND, 12 * SECOND), "revoked"),
        "neighbour": [],
    }
    if tied_unlock:
        records["victim"] += call(2, "lock", (0, 0)) + call(3, "append", (0, 0), holding=2, tied=True)
        records["victim"] += call(4, "unlock", tied_unlock, guard=2)
    if fault:
        records["conductor"] += call(2, "fault", span, kind=fault, hosts=hosts)
    for name, stall in stalls:
        records[name].append({"stall": stall})
    return judge(check, folder, records, quiet)


def judge(check, folder, records, quiet=False):
    for name, events in records.items():
        header = dict(interface=name, host="alpha", pid=1, machine="one", booted=0)
        (folder / f"{name}.jsonl").write_text("".join(json.dumps(each) + "\n" for each in [header, *events]))
    check(History(folder), verdict := Verdict(quiet))
    return len(verdict.violations)


NO_CAUSES = {
    "nothing": {},
    "a killed server": dict(fault="kill_server"),
    "a paused server": dict(fault="pause_server"),
    "a killed leader": dict(fault="kill_leader"),
    "a moved leader": dict(fault="move_leader"),
    "a neighbour's pause": dict(fault="pause_peer", stalls=[("neighbour", LONG)]),
    "its own short stall": dict(stalls=[("victim", SHORT)]),
    "a tied commit in doubt": dict(tied_unlock=LONG),
    "a short cut": dict(fault="cut_link", span=SHORT),
    "another host's cut": dict(fault="cut_link", hosts=["beta"]),
    "another host's revocation": dict(fault="revoke_host", hosts=["beta"]),
    "a later revocation": dict(fault="revoke_host", span=(13 * SECOND, 14 * SECOND)),
    "a stall of others' proxies": dict(stalls=[("conductor", LONG)], proxied=["beta"]),
    "a short lease on a quiet machine": dict(lease_ms=50, quiet=True),
}
CAUSES = {
    "its own stall": dict(stalls=[("victim", LONG)]),
    "a cut": dict(fault="cut_link"),
    "a cut and then a stall": dict(fault="cut_link", span=SHORT, stalls=[("victim", (SHORT[1], LONG[1]))]),
    "a stall of its proxy": dict(stalls=[("conductor", LONG)], proxied=["alpha"]),
    "an operator": dict(fault="revoke_host", span=SHORT),
    "an old disk": dict(fault="old_disk", span=SHORT),
    "a short lease on a busy machine": dict(lease_ms=50),
}


@pytest.mark.parametrize("name", NO_CAUSES)
def test_a_life_may_not_end_for(tmp_path, name):
    assert violations(lives.revocations_have_causes, tmp_path, **NO_CAUSES[name]) == 1


@pytest.mark.parametrize("name", CAUSES)
def test_a_life_may_end_for(tmp_path, name):
    assert violations(lives.revocations_have_causes, tmp_path, **CAUSES[name]) == 0


@pytest.mark.parametrize("stalled, expected", [("victim", 0), ("neighbour", 1)])
def test_in_a_failover_a_stall_excuses_only_its_own_client(tmp_path, stalled, expected):
    assert violations(failover.no_life_ends, tmp_path, stalls=[(stalled, LONG)]) == expected


def refusal_beside_an_unlock(*, unlock="unavailable", span=LONG, guard=1, refused="write", then="ok"):
    """A call under guard 2 gives `revoked` as an unlock ends, and the guard then works again."""
    return {"victim": [
        *call(1, "lock", (0, 0)),
        *call(2, "lock", (9 * SECOND, 9 * SECOND)),
        *call(3, "unlock", span, unlock, guard=guard),
        *call(4, refused, LONG, "revoked", guard=2),
        *call(5, "read", (13 * SECOND, 13 * SECOND), then, guard=2),
    ]}


NOT_THE_FENCE = {
    "an unlock that succeeded": dict(unlock="ok"),
    "a destructor that did not wait for long": dict(unlock="unseen", span=SHORT),
    "a loss before the guard's lock": dict(span=(SECOND, 3 * SECOND)),
    "the guard's own loss": dict(guard=2),
    "a read": dict(refused="read"),
}


@pytest.mark.parametrize("check", [locks.dead_guards_stay_dead, failover.no_life_ends])
@pytest.mark.parametrize("unlock", ["unavailable", "unseen"])
def test_another_guards_failed_unlock_refuses_a_write_and_ends_nothing(tmp_path, check, unlock):
    assert judge(check, tmp_path, refusal_beside_an_unlock(unlock=unlock)) == 0


@pytest.mark.parametrize("check", [locks.dead_guards_stay_dead, failover.no_life_ends])
@pytest.mark.parametrize("name", NOT_THE_FENCE)
def test_any_other_refusal_is_the_guards_death(tmp_path, check, name):
    assert judge(check, tmp_path, refusal_beside_an_unlock(**NOT_THE_FENCE[name])) == 1


def test_so_is_one_after_which_the_guard_only_fails(tmp_path):
    assert judge(failover.no_life_ends, tmp_path, refusal_beside_an_unlock(then="revoked")) == 2


@pytest.mark.parametrize("check, result", [(causes.failures_have_causes, "refused"),
                                           (lives.revocations_have_causes, "revoked")])
@pytest.mark.parametrize("row_was_lost, threads, expected",
                         [(False, [1], 1), (True, [1], 0), (True, [1, 2], 0), (True, [1, 1], 1)])
def test_a_lost_row_explains_one_late_flush_of_each_thread(tmp_path, check, result, row_was_lost, threads,
                                                           expected):
    records = {
        "conductor": [*call(1, "scenario", (0, 0), dead_after_ms=2000),
                      *call(2, "fault", LONG, kind="old_disk", hosts=["alpha"])],
        "victim": call(1, "append", SHORT, result if row_was_lost else "ok", submission="row"),
    }
    for number, thread in enumerate(threads, 60):
        records["victim"] += call(number, "flush", (number * SECOND, number * SECOND), result, thread=thread)
    assert judge(check, tmp_path, records) == expected


@pytest.mark.parametrize("back_end, stripes, queued, expected", [
    ("servers", [1, 1], True, 0),
    ("servers", [0, 1], True, 1),
    ("servers", [1], True, 1),
    ("servers", [1, 1], False, 1),
    ("mapped", [0, 0], True, 1),
])
@pytest.mark.parametrize("joint_comes_first", [True, False])
def test_only_a_submit_all_for_one_servers_steward_shares_an_epoch(tmp_path, back_end, stripes, queued,
                                                                   expected, joint_comes_first):
    conductor = call(1, "scenario", (0, 0), back_end=back_end)
    for number, (name, stripe) in enumerate(zip("ab", stripes), 2):
        conductor += call(number, "placed", (0, 0), domain=name, stripe=stripe)
    joint, plain = dict(domains=["a", "b"], **{"queued": True} if queued else {}), dict(domains=["a"])
    first, second = (joint, plain) if joint_comes_first else (plain, joint)
    victim = [*call(1, "append", (1, 2), outcome="committed", epoch=7, **first),
              *call(2, "append", (3, 4), outcome="committed", epoch=7, **second)]
    assert judge(locks.epochs_rise, tmp_path, {"conductor": conductor, "victim": victim}) == expected
