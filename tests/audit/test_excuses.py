"""What the audit's judge takes for the cause of a life's end, on records that are made up."""
import json

import pytest

from audit.checks import failover, lives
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
