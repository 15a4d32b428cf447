"""The state folder's marks are only extra witnesses, so its disk should hold nobody up."""
import contextlib
import os
import signal

from known import known_bug, promised, promised_outcome
from machines import Machine
from peers import STUCK, Peer
from scene import FABLOCK, PATIENCE, within
from servers import Server
from test_wrapped_jobs import numbers_from, state_of
from volumes import Volume, needs_volumes, run


def state_volume(scene, monkeypatch):
    """For the processes that start from now on."""
    volume = Volume(scene)
    monkeypatch.setenv("XDG_STATE_HOME", str(volume.folder))
    return volume


@contextlib.contextmanager
def frozen(volume):
    run("fsfreeze", "--freeze", volume.folder)
    try:
        yield
    finally:
        run("fsfreeze", "--unfreeze", volume.folder)  # Until then not even SIGKILL ends a writer.


def start_job(scene, region):
    """Gives the numbers of its keeper, and of a process that its command has started."""
    script = "sleep 1000 & echo $PPID $!; wait"
    return numbers_from(scene.spawn("run", "--lease", 16, region, "job", "--", "sh", "-c", script))


def is_stuck_in_a_write(process):
    with contextlib.suppress(OSError):
        return any(state_of(thread) == "D" for thread in os.listdir(f"/proc/{process}/task"))


@known_bug
@needs_volumes
def test_frozen_state_folder_blocks_joins(scene, monkeypatch):
    volume = state_volume(scene, monkeypatch)
    region = scene.region()
    with frozen(volume):
        ending = scene.attempt("append", region, "events", stdin="a row", seconds=STUCK)
    promised_outcome(ending[0], 0, bug=None)


@needs_volumes
def test_killed_keeper_with_frozen_state_folder_overlaps(scene, monkeypatch):
    volume = state_volume(scene, monkeypatch)
    keeper, worker = start_job(scene, scene.region())
    with frozen(volume):
        within(STUCK, lambda: is_stuck_in_a_write(keeper))
        os.kill(keeper, signal.SIGKILL)
        promised(within(PATIENCE, lambda: state_of(worker) in "ZX"), "the command's work goes on")


@known_bug(steady=False)
@needs_volumes
def test_frozen_state_folder_keeps_dead_holders_lock(scene, monkeypatch):
    """It shows only if the keeper has begun to write there."""
    volume = state_volume(scene, monkeypatch)
    waiter = Peer(scene, region := scene.region())
    keeper, _ = start_job(scene, region)
    with frozen(volume):
        within(STUCK, lambda: is_stuck_in_a_write(keeper))
        os.kill(keeper, signal.SIGKILL)
        outcome = waiter.attempt("guard = table.lock('job')", STUCK)
    promised_outcome(outcome, bug="hung")


@known_bug(steady=False)
@needs_volumes
def test_frozen_state_folder_dirties_healthy_run(scene, monkeypatch):
    """It shows only if the command has begun to write there."""
    url = Server(scene, scene.region(), "--memory").start().url
    with frozen(state_volume(scene, monkeypatch)):
        status, said = scene.attempt("run", url, "job", "--", FABLOCK, "append", url, "events",
                                     stdin="a row", seconds=STUCK)
    promised(status == 0, said)


@needs_volumes
def test_run_n_hangs_on_frozen_state_folder(scene, monkeypatch):
    url = Server(scene, scene.region(), "--memory").start().url
    Peer(scene, url).holding("job")
    with frozen(state_volume(scene, monkeypatch)):
        status, _ = scene.attempt("run", "-n", url, "job", "--", "true")
    promised_outcome(status, 1, bug=None)


@known_bug(steady=False)
@needs_volumes
def test_stalled_state_folder_misses_disks_rollback(scene, monkeypatch):
    """It shows only if the marks' thread has stalled before the snapshot."""
    volume = state_volume(scene, monkeypatch)
    disk = Machine(scene)
    peer = Peer(scene, region := scene.region(name="machine/region", peers=4, domains=8, size="16M"))
    with frozen(volume):
        peer.run("table.column('events').append(b'kept')")
        disk.snapshot()
        peer.run("table.column('events').append(b'lost')")
        peer.process.kill()
    peer.process.end()
    disk.go_back()
    promised(scene.attempt("append", region, "events", stdin="next")[0] != 0, "the older state was used")
