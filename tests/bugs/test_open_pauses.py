"""Open bugs in which a process is paused."""
import os
import signal
import time

import pytest

from known import known_bug, needs_root, promised, promised_outcome
from peers import STUCK, Peer
from scene import within
from test_job_proofs import USER, name_of, shared_region, users_run, watched
from test_wrapped_jobs import family, state_of


@needs_root
@pytest.mark.parametrize("deleted, new_owner", [
    ("region", 0), ("region", USER), pytest.param("region*", 0, marks=known_bug(steady=False))])
def test_recreated_file_overlaps_other_users_paused_run(scene, deleted, new_owner):
    """The old command is a `cat`, which answers only if it still runs."""
    region = shared_region(scene)
    old = users_run(scene, region, "job", "--", "cat")
    old.say("running")
    old.expect("running")
    processes = [watched(scene, pid) for pid in {old.pid, *family(old.pid)}]
    keepers = [pid for pid in processes if name_of(pid) != "cat"]
    for keeper in keepers:
        os.kill(keeper, signal.SIGSTOP)
    within(STUCK, lambda: all(state_of(keeper) == "T" for keeper in keepers))
    for file in scene.folder.glob(deleted):
        file.unlink()
    init = scene.shared_build() / "bin/fablock", "init", region, "--size", "16M", "--domains", 8
    status, said = scene.start(*init, user=new_owner).finish()
    if status != 0:
        assert new_owner == 0 and "still has a command" in said, said
        return
    new = scene.spawn("run", region, "job", "--", "cat")
    new.say("running")
    overlapped = new.hear(2 * STUCK) == "running" and "still here" in old.finish(1, b"still here\n")[1]
    assert new.poll() is None, new.finish()
    promised(not overlapped, "the two commands overlapped")


@known_bug(steady=False)
def test_paused_bystander_locks_busy_expiring_column(scene):
    """Two holds in a row shut the timekeeper out, so it queues behind the second."""
    region = scene.region(dead_after_ms=3000)
    bystander = Peer(scene, region, lease=600)
    Peer(scene, region, lease=600).run("table.column('events').keep(seconds=0.5); table.close()")
    time.sleep(2)  # The bystander is the only peer, and so becomes the timekeeper.
    first, second = Peer(scene, region, lease=600), Peer(scene, region, lease=600)
    first.run("table.column('events').append(b'row'); guard = table.lock('events')")
    second.begin("guard = table.lock('events'); time.sleep(1.5)")
    first.run("time.sleep(1.5); guard.unlock()")
    assert second.outcome() == "done"
    bystander.process.pause()
    second.run("guard.unlock()")
    outcome = first.try_turn("events")
    bystander.process.resume()
    first.holding("events")
    promised_outcome(outcome, bug="Timeout")
