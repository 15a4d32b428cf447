"""A revoker finds all of a job that has lost its limit or its ancestors, and nothing else."""
import os
import pathlib
import signal
import sys

import pytest

from cgroups import needs_cgroups
from known import needs_namespaces, promised, works
from peers import CONTAINER
from scene import FABLOCK, eventually
from test_wrapped_jobs import RESETS_LIMITS, WORK, family, outlives_its_lock, state_of

AS_NOBODY = "nobody", "-s", "/bin/sh", "-c", 'exec "$@"', "--", "sh"
SU = "su", *AS_NOBODY
AS_IN_DOCKER = "setpriv", "--bounding-set=-sys_nice"

pytestmark = needs_cgroups


def runs_within(scene, count):
    region = scene.region(name="inner")
    return [word for number in range(count) for word in (FABLOCK, "run", region, f"lock{number}", "--")]


def test_timeout_hides_nested_job(scene):
    """timeout(1) makes a process group of its own."""
    inner = FABLOCK, "run", scene.region(name="inner"), "index", "--"
    promised(not outlives_its_lock(scene, *inner, "timeout", 20, "sh", "-c",
                                   "sleep 20 & echo $!; wait", "--"), "the worker runs on")


@pytest.mark.parametrize("depth, wrapper", [(1, ("env", "-i")), (4, ("setsid",))], ids=["bare", "deep"])
def test_nested_job_outlives_lock(scene, depth, wrapper):
    promised(not outlives_its_lock(scene, *runs_within(scene, depth), *wrapper), "the worker runs on")


@pytest.mark.skipif(not works(*SU, "true"), reason="needs su, as root")
@pytest.mark.parametrize("depth", [0, 1])
def test_su_command_hides_job_from_revoker(scene, depth):
    """`su -c` resets the limits, and starts a session. Under env(1), it dies with the keeper."""
    promised(not outlives_its_lock(scene, *runs_within(scene, depth), "env", *SU), "the worker runs on")


@pytest.mark.parametrize("depth", [0, 1])
@pytest.mark.parametrize("program", ["su", "runuser"])
def test_login_command_hides_job_from_revoker(scene, program, depth):
    """A login clears the environment too."""
    login = program, "-l", *AS_NOBODY
    if os.geteuid() != 0 or not works(*login, "true"):
        pytest.skip(f"needs {program}, as root")
    promised(not outlives_its_lock(scene, *runs_within(scene, depth), *login), "the worker runs on")


def test_run_under_su_hides_outer_job(scene):
    promised(not outlives_its_lock(scene, *RESETS_LIMITS, *runs_within(scene, 1), "setsid"),
             "the worker runs on")


def outlives_its_lock_in_a_container(scene, inner, confinement=()):
    """A container's script starts the job. So the orphans' new parent is in their process group."""
    region = scene.region()
    script = """
        "$@" &
        read killed
        "$1" run "$3" job -- echo granted
        read ended
    """
    box = scene.start(*CONTAINER, *confinement, "setsid", "sh", "-c", script, "sh",
                      FABLOCK, "run", region, "job", "--", *inner, *WORK)

    def named(name):
        return [one for one in family(box.pid) if pathlib.Path(f"/proc/{one}/comm").read_text() == name]

    int(box.hear())
    [worker] = eventually(lambda: named("sleep\n"))
    own = named("fablock\n")
    for process in own:
        os.kill(process, signal.SIGSTOP)
    for process in reversed(own):
        os.kill(process, signal.SIGKILL)
    box.say()
    while (line := box.hear()) != "granted":
        assert line is not None
    return state_of(worker) not in "XZ"


@needs_namespaces
@pytest.mark.parametrize("wrapper", ["run", "prlimit"])
def test_containers_first_process_hides_job(scene, wrapper):
    inner = runs_within(scene, 1) if wrapper == "run" else RESETS_LIMITS
    promised(not outlives_its_lock_in_a_container(scene, inner), "the worker runs on")


@needs_namespaces
@pytest.mark.parametrize("wrapper", ["run", "prlimit"])
def test_confined_containers_first_process_hides_job(scene, wrapper):
    inner = runs_within(scene, 1) if wrapper == "run" else RESETS_LIMITS
    promised(not outlives_its_lock_in_a_container(scene, inner, AS_IN_DOCKER), "the worker runs on")


def kills_queued_work(scene, *wrapper, work_under=()):
    """A queue in the job's process group runs work with the job's environment, and orphans it."""
    region = scene.region()
    queue = scene.start(*wrapper, "sh", "-c", """
        "$0" run "$1" job -- sh -c 'echo $(env | grep ^FABLOCK | sed "s/.*/\\"&\\"/"); exec sleep 600' &
        read variables
        eval export $variables
        sh -c "$2 sh -c 'echo \\$\\$; exec sleep 600' &"
        read orphaned
        "$0" revoke --grace 0 --pid $! "$1" >/dev/null && echo revoked
        read ended
    """, FABLOCK, region, " ".join(map(str, work_under)))
    queue.say(queue.hear())
    work = int(queue.hear())
    queue.say()
    while (line := queue.hear()) != "revoked":
        assert line is not None
    return state_of(work) in "TXZ"


@pytest.mark.parametrize("depth", [0, 1], ids=["plain", "run"])
def test_revoker_kills_orphaned_queued_work(scene, depth):
    """Work that is a job of its own is no part of the job whose environment it has."""
    promised(not kills_queued_work(scene, work_under=runs_within(scene, depth)), "the work was killed")


def test_confined_revoker_kills_orphaned_queued_work(scene):
    promised(not kills_queued_work(scene, *AS_IN_DOCKER), "the work was killed")


@needs_namespaces
@pytest.mark.parametrize("confinement", [(), AS_IN_DOCKER], ids=["root", "confined"])
def test_job_search_reads_strangers_environment(scene, confinement):
    """Such a read waits while the stranger's memory is stalled. A real stall would stop every `ps` of the
    machine, so this watches the file instead, in a /proc of its own."""
    box = scene.start(*CONTAINER, *confinement, "setsid", sys.executable, "-c", """if True:
        import ctypes, select, subprocess, sys
        command, region = sys.argv[1:]
        stranger = subprocess.Popen(["sleep", "600"])
        libc, path, IN_OPEN = ctypes.CDLL(None), f"/proc/{stranger.pid}/environ", 0x20
        pinned, watch = open(path), libc.inotify_init()
        assert libc.inotify_add_watch(watch, path.encode(), IN_OPEN) > 0
        job = subprocess.Popen([command, "run", region, "job", "--", "sh", "-c", "echo; exec sleep 600"],
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        job.stdout.readline()
        subprocess.run([command, "revoke", "--grace", "0", "--pid", str(job.pid), region], check=True,
                       stdout=subprocess.DEVNULL)
        print("read" if select.select([watch], [], [], 0)[0] else "unread")
    """, FABLOCK, scene.region())
    said = box.hear()
    assert said in ("read", "unread")
    promised(said == "unread", "it read the stranger's environment")
