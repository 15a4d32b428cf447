"""How the peers of one host find each other dead, behind the shim."""
import os
import random
import signal
import sys
import tempfile
import time

import pytest

from known import known_bug, needs_namespaces, promised, promised_outcome, works
from peers import CONTAINER, STUCK, Peer
from scene import PATIENCE, within

PROCESSORS = sorted(os.sched_getaffinity(0))
needs_two_processors = pytest.mark.skipif(len(PROCESSORS) < 2, reason="needs two processors")


def on(processor):
    return "taskset", "--cpu-list", processor


def endless_writer(scene, region, inside, lease=0.5):
    """It is nearly always in the middle of a write."""
    writer = Peer(scene, region, inside=inside, lease=lease)
    writer.run("data = bytes(4 << 20); guard = table.domain('busy', len(data)).lock()")
    writer.begin("while True: guard.write(0, data)")
    time.sleep(0.05)
    return writer


@needs_namespaces
def test_live_peers_without_proc_taken_for_exited(scene):
    """Sandboxes with no /proc do not look for each other's process numbers."""
    def sandbox(forks):
        """The forks give each peer a number that is not in use in the other's sandbox."""
        script = f'mount -t tmpfs none /proc; for _ in $(seq {forks}); do /bin/true; done; "$@"; exit'
        return *CONTAINER, "sh", "-c", script, "sh"

    folder = scene.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))  # Only memory opens there.
    region = scene.region(name=f"{folder}/region")
    first = Peer(scene, region, inside=sandbox(0)).holding("first")
    Peer(scene, region, inside=sandbox(40))
    promised(not within(2, lambda: first.attempt("guard.check()") != "done"), first.value)


@needs_namespaces
@needs_two_processors
def test_confined_survivor_never_revokes(scene):
    """A holder in a container dies in a write, on a processor that the survivor may not use."""
    region = scene.region()
    endless_writer(scene, region, (*on(PROCESSORS[0]), *CONTAINER)).process.end()
    confined = *on(PROCESSORS[1]), "env", f"LD_PRELOAD={scene.program('one_processor')}"
    survivor = Peer(scene, region, inside=confined, lease=60)
    promised(survivor.can_lock("busy", PATIENCE / 2), survivor.value)


def survivor_of_a_paused_holder(scene):
    region = scene.region()
    os.killpg(endless_writer(scene, region, (*on(PROCESSORS[0]), *CONTAINER)).process.pid, signal.SIGSTOP)
    confined = *on(PROCESSORS[1]), "env", f"LD_PRELOAD={scene.program('one_processor')}"
    return Peer(scene, region, inside=confined, lease=60)


def idle_count(processor):
    with open("/proc/stat") as lines:
        return next(line.split()[4] for line in lines if line.startswith(f"cpu{processor} "))


@needs_namespaces
@needs_two_processors
def test_confined_survivor_waits_for_paused_holder(scene):
    """The same holder is only paused, and its processor is idle now and then."""
    survivor = survivor_of_a_paused_holder(scene).begin("table.lock('busy').unlock()")
    counts = []
    while (outcome := survivor.outcome(1)) == "hung" and len(counts) < PATIENCE / 3:
        counts.append(idle_count(PROCESSORS[0]))
    if outcome == "hung" and len(set(counts)) < len(counts):
        pytest.skip("needs a processor that has time to spare")
    promised(outcome == "done", survivor.value)


@known_bug(steady=False)
@needs_namespaces
@needs_two_processors
def test_confined_survivor_waits_for_busy_processor(scene):
    """The same, on a processor that is never idle."""
    scene.start(*on(PROCESSORS[0]), "nice", "-19", "sh", "-c", "while :; do :; done")
    survivor = survivor_of_a_paused_holder(scene)
    promised_outcome(survivor.try_turn("busy"), bug="Timeout")


@known_bug(steady=False)
@needs_two_processors
@pytest.mark.skipif(not works("chrt", "--fifo", "1", "true"), reason="needs a real-time priority")
def test_real_time_thread_delays_unprivileged_takeover(scene):
    """A real-time thread takes a holder's processor in a write. The revoker may not outrank it."""
    hog = "import time; end = time.monotonic() + 0.9\nwhile time.monotonic() < end: pass"
    region = scene.region("--profile", "free", dead_after_ms=200)
    unprivileged = "prlimit", "--rtprio=0", "setpriv", "--bounding-set=-sys_nice"
    standby = Peer(scene, region, inside=(*on(PROCESSORS[0]), *unprivileged), lease=10)
    for _ in range(3):
        writer = endless_writer(scene, region, on(PROCESSORS[-1]), lease=0.2)
        standby.begin("table.lock('busy').unlock()")
        assert scene.start(*on(PROCESSORS[-1]), "chrt", "--fifo", 1, sys.executable, "-Sc", hog).wait() == 0
        freed = time.monotonic()
        writer.process.end()
        assert standby.outcome() == "done"
        promised(standby.ended < freed - 0.1, "the takeover waited for the real-time thread to end")


def test_stopped_job_keeps_lock(scene):
    """A job that truncates a column is stopped as a shell stops it, by its process group."""
    region = scene.region(domains=4, size="1G")
    other, job = Peer(scene, region), Peer(scene, region, lease=0.05)
    job.begin("""
        while True:
            try:
                with table.lock('rows') as guard:
                    guard.append(bytes(1 << 16))
                    guard.truncate()
            except fablock.Error:
                pass
    """)

    def keeps_the_lock():
        time.sleep(random.uniform(0.02, 0.04))
        os.killpg(job.process.pid, signal.SIGSTOP)
        kept = not other.can_lock("rows", PATIENCE / 2)
        os.killpg(job.process.pid, signal.SIGCONT)
        return kept

    promised(not within(12, keeps_the_lock), other.value)


@needs_namespaces
def test_killed_joiner_leaks_segment(scene):
    """Workers that are killed as they join leave no System V segment behind."""
    region = scene.region(dead_after_ms=1000)  # For those that die before they have shown who they are.
    parent = Peer(scene, inside=("unshare", "--ipc"))
    parent.run(f"""
        import random, signal
        end = time.monotonic() + {STUCK}
        while time.monotonic() < end:
            if (worker := os.fork()) == 0:
                try:
                    table = fablock.Table({region!r})
                    signal.pause()
                finally:
                    os._exit(0)
            time.sleep(random.uniform(0, 0.004))
            os.kill(worker, signal.SIGKILL)
            os.waitpid(worker, 0)
    """)

    def none_is_left():
        parent.run(f"fablock.Table({region!r}).close()")
        return within(1, lambda: not parent.run("open('/proc/sysvipc/shm').readlines()[1:]"))

    promised(within(PATIENCE / 2, none_is_left), f"{len(parent.value)} are left")
