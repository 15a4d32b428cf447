"""A `fablock run` whose region is away neither kills a healthy command nor lets a doubtful one run."""
import os
import pathlib
import signal

import pytest

from known import promised
from mirrors import Mirrors
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Relay, Server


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
    eventually(lambda: state_of(command) == "T")
    inner.mend()
    thawed = within(4, lambda: state_of(command) != "T")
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


@pytest.mark.parametrize("cure", [("restore",),
                                  ("init", "--force", "--peers", 8, "--size", "64M", "--domains", 64)])
def test_needed_restore_leaves_command_running(scene, cure):
    """Mirrors that lost two disks are cured. That ends a command whose guardians were both killed."""
    mirrors = Mirrors(scene).init().start().settle()
    job = scene.spawn("run", "--lease", 600, mirrors.url, "job", "--",
                      "sh", "-c", "sleep 600 & echo $PPID $!; wait")
    keeper, command = map(int, job.hear().split())
    job.pause()
    os.kill(keeper, signal.SIGKILL)
    job.kill()
    mirrors.stop(1, 2, sign=signal.SIGKILL)
    for file in mirrors.files[1:]:
        file.unlink()
    mirrors.start(1, 2)
    eventually(lambda: "fablock restore" in scene.attempt("status", mirrors.url)[1])
    assert state_of(command) not in "XZ"
    scene.fablock(*cure, "--above", 100, mirrors.url)
    promised(state_of(command) in "XZ", "the command runs on beside the next owner")
