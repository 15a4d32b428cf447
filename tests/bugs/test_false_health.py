"""`check` and `metrics` call nothing sound that is out of service."""
import itertools
import os
import signal

import pytest

from known import promised
from mirrors import Mirrors
from scene import eventually


@pytest.mark.parametrize("of_backup", [False, True], ids=["original", "backup"])
def test_check_passes_half_restored_file(scene, of_backup):
    """A restore is killed at each of its syncs in turn."""
    refused = 0
    for sync in itertools.count(1):
        region = scene.region(name=f"region{sync}", size="16M")
        scene.fablock("append", region, "events", stdin="a row")
        if of_backup:
            scene.fablock("backup", region, region := region + ".backup")
        doomed = os.environ | {"LD_PRELOAD": str(scene.program("killed_at_sync")), "KILL_AT_SYNC": str(sync)}
        if scene.attempt("restore", region, env=doomed)[0] != -signal.SIGKILL:
            break
        checked = scene.attempt("check", region)
        if "half restored" in scene.attempt("append", region, "events", stdin="a row")[1]:
            refused += 1
            promised(checked[0] == 1 and "half restored" in checked[1], (sync, checked))
    assert refused != 0


def test_starting_mirror_reported_up(scene):
    """It restarts while another is away, and so takes no part until that one is back."""
    mirrors = Mirrors(scene).init().start().settle()

    def ups():
        lines = scene.fablock("metrics", mirrors.url).splitlines()
        return [line.split()[-1] for line in lines if line.startswith("fablock_mirror_up")]

    mirrors.stop(1, 2)
    mirrors.start(1)
    eventually(lambda: [one["role"] for one in mirrors.look()][1:] == ["starting", "unreachable"])
    promised(ups()[1] == "0", "a mirror that takes no part is up")
    mirrors.start(2).settle()
    eventually(lambda: ups() == ["1"] * 3)
