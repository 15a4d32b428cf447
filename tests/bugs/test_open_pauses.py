"""Open bugs in which a process is paused."""
import os
import signal
import time

from known import known_bug, needs_root, promised, promised_outcome
from peers import STUCK, Peer
from scene import within
from test_job_proofs import name_of, shared_region, users_run, watched
from test_wrapped_jobs import family, state_of


@known_bug(steady=False)
@needs_root
def test_recreated_file_overlaps_other_users_paused_run(scene):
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
    os.unlink(region)
    new = scene.spawn("run", scene.region(), "job", "--", "cat")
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
