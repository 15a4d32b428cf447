"""Commands whose syncs fail, one at a time."""
import itertools
import os

from known import promised


def test_restore_hides_failed_last_sync(scene):
    for number in itertools.count(1):
        region = scene.region(name=f"region{number}", domains=4, size="16M")
        scene.fablock("append", region, "events", stdin="row")
        faulty = os.environ | {"LD_PRELOAD": str(scene.program("failed_sync")), "FAIL_AT_SYNC": str(number)}
        status, said = scene.attempt("restore", region, env=faulty)
        if "failed a sync" not in said:
            break
        if status == 0:
            promised(scene.attempt("append", region, "events", stdin="row")[0] == 0, f"sync {number}: {said}")
    assert number > 3 and status == 0
