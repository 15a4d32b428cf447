"""A command runs only while its lock is confirmed, and a lock that cannot be confirmed is given up."""
import os
import signal
import sys

import pytest

from known import needs_root, promised
from links import Link
from scene import PATIENCE, eventually, within
from servers import Relay, Server
from test_job_proofs import shared_region, users_run
from test_orphaned_work import kill_all_that_look_like_fablock
from test_wrapped_jobs import numbers_from, state_of

# Its second thread makes the file longer all the time.
WRITER = """
import os, sys, threading, time
def write():
    while os.write(log, b"x"):
        time.sleep(0.001)
log = os.open(sys.argv[1], os.O_WRONLY)
threading.Thread(target=write, daemon=True).start()
print(os.getpid(), flush=True)
input()
"""


@pytest.mark.parametrize("stopped", [False, True], ids=["running", "stopped before"])
@pytest.mark.parametrize("user", ["own", pytest.param("with no cgroup", marks=needs_root)])
def test_sigcont_runs_frozen_job_beside_next_owner(scene, user, stopped):
    region = scene.region() if user == "own" else shared_region(scene)
    relay = Relay(scene, Server(scene, region, "--memory").start())
    (log := scene.folder / "log").touch()
    log.chmod(0o666)
    words = "--lease", 4, relay.url, "job", "--", sys.executable, "-c", WRITER, log
    job = scene.spawn("run", *words) if user == "own" else users_run(scene, *words)
    [writer] = numbers_from(job)
    if stopped:
        os.kill(writer, signal.SIGSTOP)
        eventually(lambda: state_of(writer) == "T")
    relay.cut()
    promised("frozen" in (job.hear(PATIENCE / 3) or ""), "the command is not frozen")
    before = log.stat().st_size
    os.killpg(job.pid, signal.SIGCONT)
    promised(not within(1, lambda: log.stat().st_size > before + 1), "the frozen command ran")
    relay.mend()
    eventually(lambda: log.stat().st_size > before + 1)
    assert job.finish(stdin=b"\n")[0] == 0


def test_distant_run_keeps_lock_and_never_starts(scene):
    server = Server(scene, scene.region(), "--memory").start()
    scene.grant(server.url, "job")
    link = Link(scene, server, round_trip=0.15)
    status, said = scene.attempt("run", "--lease", 0.5, link.url, "job", "--", "echo", "ran")
    promised(status is not None, "it neither starts its command nor exits")
    assert (status, "ran\n" in said) == (0, True) or (status, "raise --lease" in said) == (75, True), said


@needs_root
def test_continued_frozen_job_runs_when_keeper_is_killed(scene):
    relay = Relay(scene, Server(scene, shared_region(scene), "--memory").start())
    (log := scene.folder / "log").touch()
    log.chmod(0o666)
    shells = ("sh", "-c", '"$@"; :', "sh") * 4  # The reaper kills a generation at a time.
    job = users_run(scene, "--lease", 8, relay.url, "job", "--", *shells, sys.executable, "-c", WRITER, log)
    numbers_from(job)
    relay.cut()
    assert "frozen" in job.hear()
    os.killpg(job.pid, signal.SIGCONT)
    before = log.stat().st_size
    kill_all_that_look_like_fablock(job, scene.shared_build() / "bin/fablock")
    promised(not within(1, lambda: log.stat().st_size > before), "the frozen command ran")
