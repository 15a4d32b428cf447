"""A `fablock run` whose region is away neither kills a healthy command nor lets a doubtful one run."""
import os
import pathlib
import select
import signal
import subprocess
import tempfile

import pytest

from known import promised
from mirrors import Mirrors
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Relay, Server
from test_wrapped_jobs import is_frozen, kill_every_fablock_of

FREEZERS = "/sys/fs/cgroup/freezer"


def relayed(scene, name):
    return Relay(scene, Server(scene, scene.region(name=name), "--memory").start())


def state_of(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return "X"


def nested(scene, outer, inner, inner_lease):
    """The outer `run`, and the number of the command, which waits for a line."""
    job = scene.spawn("run", "--lease", 2, outer, "outer", "--",
                      FABLOCK, "run", "--lease", inner_lease, inner, "inner", "--",
                      "sh", "-c", "echo $$; read line")
    while not (line := job.hear()).isdigit():
        pass
    return job, int(line)


def freeze(job, relay, domain):
    relay.cut()
    while f"the lock on {domain} is in doubt" not in job.hear():
        pass


def test_server_pause_kills_nested_run(scene):
    """The freeze of an enclosing `run` is no stop of the inner one, however long it lasts."""
    relay = relayed(scene, "outer")
    job, command = nested(scene, relay.url, scene.region(), inner_lease=2)
    freeze(job, relay, "outer")
    killed = within(4, lambda: state_of(command) in "XZ")
    relay.mend()
    promised(not killed and (ending := job.finish(stdin=b"\n"))[0] == 0, killed or ending)


def test_inner_keeper_thaws_frozen_job(scene):
    """A command stays frozen for the outer lock's sake when the inner one is confirmed again."""
    outer, inner = relayed(scene, "outer"), relayed(scene, "inner")
    job, command = nested(scene, outer.url, inner.url, inner_lease=6)
    freeze(job, inner, "inner")
    freeze(job, outer, "outer")
    eventually(lambda: is_frozen(command))
    inner.mend()
    thawed = within(4, lambda: not is_frozen(command))
    outer.mend()
    job.finish(stdin=b"\n")
    promised(not thawed, "the command did not stay frozen")


def test_run_ignores_signals_while_releasing(scene):
    """A signal ends the wait for a server that went away before the command had ended."""
    server = Server(scene, scene.region(), "--memory").start()
    job = scene.spawn("run", "--lease", 600, server.url, "job", "--", "sh", "-c", "echo $$; read line")
    command = int(job.hear())
    server.process.end()
    job.say()
    eventually(lambda: state_of(command) == "X")
    promised(within(PATIENCE, lambda: job.terminate() or job.poll() is not None), "it waits out its lease")
    assert job.returncode == 75


@pytest.mark.parametrize("cure", [("restore", "--accept-loss"),
                                  ("init", "--force", "--peers", 8, "--size", "64M", "--domains", 64)])
def test_needed_restore_leaves_command_running(scene, cure):
    """Mirrors that lost two disks are cured. That ends a command whose guardians were both killed."""
    mirrors = Mirrors(scene).init().start().settle()
    job = scene.spawn("run", "--lease", 600, mirrors.url, "job", "--",
                      "sh", "-c", "sleep 600 & echo $!; wait")
    command = int(job.hear())
    kill_every_fablock_of(job)
    mirrors.stop(1, 2, sign=signal.SIGKILL)
    for file in mirrors.files[1:]:
        file.unlink()
    mirrors.start(1, 2)
    eventually(lambda: "fablock restore" in scene.attempt("status", mirrors.url)[1])
    assert state_of(command) not in "XZ"
    scene.fablock(*cure, "--above", 100, mirrors.url)
    promised(state_of(command) in "XZ", "the command runs on beside the next owner")


@pytest.mark.parametrize("where", ["run", "command"])
def test_hangup_kills_frozen_nohup_job(scene, where):
    """One network fault takes both the server and the terminal."""
    relay = relayed(scene, "region")
    outside, inside = (["nohup"], []) if where == "run" else ([], ["nohup"])
    job = scene.start(*outside, FABLOCK, "run", "--lease", 4, relay.url, "job", "--",
                      *inside, "sh", "-c", "echo $$; read line")
    while not (command := job.hear()).isdigit():
        pass
    freeze(job, relay, "job")
    os.killpg(job.pid, signal.SIGHUP)
    killed = within(2, lambda: state_of(command) in "XZ")
    relay.mend()
    promised(not killed and (ending := job.finish(stdin=b"\n"))[0] == 0, killed or ending)


def test_full_stderr_keeps_killed_jobs_lock(scene):
    """The keeper has to say that the command is frozen, and nobody reads what it says."""
    relay = relayed(scene, "region")
    reader, writer = os.pipe()
    scene.callback(os.close, reader)
    scene.callback(os.close, writer)
    job = scene.spawn("run", "--lease", 4, relay.url, "job", "--", "sh", "-c", "echo $$; exec yes >&2",
                      stderr=writer)
    command = int(job.hear())
    eventually(lambda: not select.select([], [writer], [], 0)[1] and state_of(command) == "S")
    relay.cut()
    eventually(lambda: is_frozen(command))
    relay.mend()
    job.end()
    promised(within(PATIENCE, lambda: state_of(command) in "XZ"), "the command is still there")
    scene.grant(relay.url, "job")


@pytest.mark.skipif(not os.access(FREEZERS, os.W_OK), reason="needs the freezer of cgroup version 1")
def test_try_hangs_behind_frozen_job(scene):
    """A batch scheduler suspends a job for longer than its lease. SIGKILL takes effect only at the thaw."""
    region = scene.region()
    group = pathlib.Path(tempfile.mkdtemp(prefix="fablock-bug-", dir=FREEZERS))
    scene.callback(eventually, lambda: subprocess.run(["rmdir", group], capture_output=True).returncode == 0)
    job = scene.start("sh", "-c", 'echo $$ >"$0" && exec "$@"', group / "cgroup.procs",
                      FABLOCK, "run", "--lease", 1, region, "job", "--", "sh", "-c", "echo held; read line")
    while job.hear() != "held":
        pass
    scene.callback((group / "freezer.state").write_text, "THAWED")
    (group / "freezer.state").write_text("FROZEN")
    eventually(lambda: (group / "freezer.state").read_text() == "FROZEN\n")
    for patience in ["-w", 2], ["-n"], ["-n"]:
        promised((ending := scene.attempt("run", *patience, region, "job", "--", "true"))[0] == 1, ending)
    ending = scene.attempt("revoke", "-w", 1, "--pid", job.pid, region)
    promised(ending[0] == 75 and "has not ended yet" in ending[1], ending)
    (group / "freezer.state").write_text("THAWED")
    assert scene.grant(region, "job")[1]
