"""Every `fablock` process of two nested runs is killed, and another job takes the outer lock."""
import os
import pathlib
import signal

import pytest

from known import known_bug, needs_namespaces, promised
from peers import CONTAINER
from scene import FABLOCK
from test_wrapped_jobs import WORK, family, outlives_its_lock


@known_bug(steady=False)
def test_timeout_hides_nested_job(scene):
    """timeout(1) makes a process group of its own."""
    inner = FABLOCK, "run", scene.region(name="inner"), "index", "--"
    promised(not outlives_its_lock(scene, *inner, "timeout", 20, "sh", "-c",
                                   "sleep 20 & echo $!; wait", "--"), "the worker runs on")


@known_bug(steady=False)
@needs_namespaces
@pytest.mark.parametrize("wrapper", ["run", "prlimit"])
def test_containers_first_process_hides_job(scene, wrapper):
    """A container's script starts the job. So the orphans' new parent is in their process group."""
    region = scene.region()
    inner = {"run": (FABLOCK, "run", scene.region(name="inner"), "index", "--"),
             "prlimit": ("prlimit", "--locks=unlimited")}[wrapper]
    script = """
        "$@" &
        read killed
        "$1" run "$3" job -- echo granted
        read ended
    """
    box = scene.start(*CONTAINER, "setsid", "sh", "-c", script, "sh", FABLOCK, "run", region, "job", "--",
                      *inner, *WORK)

    def named(name):
        return [one for one in family(box.pid) if pathlib.Path(f"/proc/{one}/comm").read_text() == name]

    def workers():
        return [one for one in named("sleep\n") if pathlib.Path(f"/proc/{one}/cmdline").read_bytes()]

    int(box.hear())
    own = named("fablock\n")
    for process in own:
        os.kill(process, signal.SIGSTOP)
    for process in reversed(own):
        os.kill(process, signal.SIGKILL)
    box.say()
    while (line := box.hear()) != "granted":
        assert line is not None
    promised(not workers(), "the worker runs on")
