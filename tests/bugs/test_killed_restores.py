"""A restore by path that is run again names the losses of an unbroken one, and no others."""
import itertools
import os
import signal

import pytest

from files import copy
from known import promised
from peers import Peer
from records import die_before_a_commit


@pytest.mark.parametrize("of_copy", [False, True], ids=["original", "copy"])
def test_killed_restore_calls_uncommitted_rows_lost(scene, of_copy):
    """It is killed at each of its syncs in turn. Only a copy may lack the record that committed the row."""
    half_restored = 0
    for sync in itertools.count(1):
        region = scene.region(name=f"region{sync}", domains=4, size="16M")
        scene.fablock("append", region, "events", stdin="first row")
        die_before_a_commit(region, Peer(scene, region).holding("events"))
        if of_copy:
            copy(region, region := region + ".copy")
        doomed = os.environ | {"LD_PRELOAD": str(scene.program("killed_at_sync")), "KILL_AT_SYNC": str(sync)}
        if scene.attempt("restore", "--accept-loss", region, env=doomed)[0] != -signal.SIGKILL:
            break
        if "half restored" not in scene.attempt("check", region)[1]:
            continue
        half_restored += 1
        status, said = scene.attempt("restore", region)
        promised(status == (65 if of_copy else 0), (sync, said))
    assert half_restored != 0
