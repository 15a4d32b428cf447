"""A command of `fablock run` that starts its work through another program, or is a peer itself."""
import contextlib
import os
import pathlib
import re
import signal

import pytest

from cgroups import cgroup_of, needs_cgroups
from known import known_bug, needs_program, promised, works
from peers import STUCK
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Relay, Server

WORK = "sh", "-c", "sleep 600 & echo $!; wait"
RESETS_LIMITS = "prlimit", "--locks=unlimited"  # As su(1) does.


def state_of(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return "X"


def is_frozen(pid):
    """One that is slow to act on its SIGSTOP is held as it is, by the keeper's tracer or its cgroup."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if is_pending(signal.SIGSTOP, pid) and (group := cgroup_of(pid)):
            if "frozen 1" in (group / "cgroup.events").read_text():
                return True
    return state_of(pid) in "Tt"


def is_pending(sign, pid):
    status = pathlib.Path(f"/proc/{pid}/status").read_text()
    return int(re.search(r"^ShdPnd:\s+(\w+)", status, re.MULTILINE)[1], 16) >> sign - 1 & 1


def family(pid):
    yield pid
    with contextlib.suppress(FileNotFoundError):
        for child in pathlib.Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            yield from family(int(child))


def parent_of(pid):
    return int(pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[1])


def stop(pid):
    os.kill(pid, signal.SIGSTOP)
    eventually(lambda: state_of(pid) == "T")


def kill_every_fablock_of(job):
    """None of them gets to act. A parent is stopped first, or it would continue its child."""
    names = "fablock", "run-reaper"
    own = [one for one in family(job.pid) if pathlib.Path(f"/proc/{one}/comm").read_text().strip() in names]
    for process in own:
        stop(process)
    for process in reversed(own):
        os.kill(process, signal.SIGKILL)


def outlives_its_lock(scene, *wrapper):
    """Every `fablock` process of the job is killed at one moment, and then another job takes the lock."""
    region = scene.region()
    job = scene.spawn("run", region, "job", "--", *wrapper, *WORK)
    [worker] = numbers_from(job)
    kill_every_fablock_of(job)
    scene.grant(region, "job")
    return state_of(worker) not in "XZ"


@needs_cgroups
def test_su_hides_job_from_revoker(scene):
    promised(not outlives_its_lock(scene, *RESETS_LIMITS), "the worker runs on")


@needs_cgroups
def test_killed_nested_runs_leave_job_running(scene):
    inner = FABLOCK, "run", scene.region(name="inner"), "index", "--"
    promised(not outlives_its_lock(scene, *inner), "the worker runs on")


@needs_cgroups
def test_login_shell_hides_job_from_revoker(scene):
    """`su -` and `sudo` clear the environment too. Here no marked process is left above the worker."""
    promised(not outlives_its_lock(scene, *RESETS_LIMITS, "env", "-i"), "the worker runs on")


@pytest.mark.parametrize("own_group", [True, False])
def test_finished_run_kills_queued_job(scene, own_group):
    """The queue runs its work with the command's environment. Then a revocation ends the job."""
    region = scene.region()
    queue = scene.python(f"""
        import subprocess
        job = subprocess.Popen([sys.argv[1], "run", sys.argv[2], "job", "--", "sh", "-c",
                                "echo $(env | grep ^FABLOCK | tr '\\\\n' ,); exec sleep 600"],
                               stdout=subprocess.PIPE, text=True, start_new_session={own_group})
        copied = dict(one.split("=", 1) for one in job.stdout.readline().split(",")[:-1])
        work = subprocess.Popen(["sleep", "600"], env=os.environ | copied)
        print(job.pid, work.pid)
        input()
    """, FABLOCK, region)
    front, work = numbers_from(queue)
    scene.fablock("revoke", "--grace", 0, "--pid", front, region)
    promised(state_of(work) not in "TXZ", "the queued work was killed")


def numbers_from(job):
    """Its next line of them. On a crowded machine `run` may have something to say first."""
    while not (words := job.hear().split()) or not all(map(str.isdigit, words)):
        pass
    return list(map(int, words))


def freeze_and_thaw(relay, commands):
    relay.cut()
    eventually(lambda: all(map(is_frozen, commands)))
    relay.mend()
    eventually(lambda: not any(map(is_frozen, commands)))


@pytest.mark.skipif(not works("runuser", "-u", "nobody", "--", "true"), reason="needs runuser, as root")
def test_thaw_leaves_su_stopped(scene):
    """runuser(1) stops itself if it sees its child stop."""
    relay = Relay(scene, Server(scene, scene.region(), "--memory").start())
    script = "for n in $(seq 16); do runuser -u nobody -- sh -c 'echo $$; exec sleep 600' & done; wait"
    job = scene.spawn("run", "--lease", 2, relay.url, "job", "--", "sh", "-c", script, cwd="/")
    workers = [numbers_from(job)[0] for _ in range(16)]
    for _ in range(8):
        freeze_and_thaw(relay, workers)
    for worker in workers:
        os.kill(worker, signal.SIGKILL)
    promised(within(PATIENCE / 2, lambda: job.poll() is not None), "the job never ends")


def test_late_thaw_revokes_commands_peer(scene):
    """A frozen command may be a peer with a short lease. So the keeper must keep looking for the region's
    return, and not once a second. This counts its looks, since a test can judge no time."""
    relay = Relay(scene, Server(scene, scene.region(), "--memory").start())
    job = scene.spawn("run", "--lease", 8, relay.url, "job", "--", "sh", "-c", "echo $PPID $$; read line")
    keeper, command = numbers_from(job)

    def looks():
        status = pathlib.Path(f"/proc/{keeper}/status").read_text()
        return int(re.search(r"^voluntary_ctxt_switches:\s+(\d+)", status, re.MULTILINE)[1])

    relay.cut()
    eventually(lambda: is_frozen(command))
    before = looks()
    promised(within(PATIENCE / 2, lambda: looks() > before + 200), "it hardly looks")
    relay.mend()
    assert job.finish(stdin=b"\n")[0] == 0


def job_under_script(scene):
    relay = Relay(scene, Server(scene, scene.region(), "--memory").start())
    job = scene.spawn("run", "--lease", 8, relay.url, "job", "--",
                      "script", "-qc", "echo $PPID $$; exec sleep 600", "/dev/null")
    return relay, job, *numbers_from(job)


@needs_program("script")
def test_thaw_leaves_script_stopped(scene):
    """script(1) finds the SIGCHLD of its child's stop after the thaw, whatever the order of the stops."""
    relay, job, script, worker = job_under_script(scene)
    freeze_and_thaw(relay, [worker])
    eventually(lambda: state_of(worker) == "S" and not is_pending(signal.SIGCHLD, script))
    os.kill(worker, signal.SIGKILL)
    promised(within(PATIENCE / 2, lambda: job.poll() is not None), "the job never ends")


@known_bug(steady=False)
@needs_program("script")
def test_script_misses_exit_at_thaw(scene):
    """The SIGCHLD of its child's end is merged into that of the stop, which it has yet to read."""
    relay, job, _, worker = job_under_script(scene)
    relay.cut()
    eventually(lambda: is_frozen(worker))
    os.kill(worker, signal.SIGKILL)
    relay.mend()
    promised(within(STUCK, lambda: job.poll() is not None), "the job never ends")


def test_outer_thaw_runs_inner_frozen_job(scene):
    outer, inner = (Relay(scene, Server(scene, scene.region(name=name), "--memory").start()) for name in "ab")
    job = scene.spawn("run", "--lease", 8, outer.url, "outer", "--", FABLOCK, "run", "--lease", 6, inner.url,
                      "inner", "--", "sh", "-c", "sleep 600 & echo $$ $!; wait")
    parent, worker = numbers_from(job)
    freeze_and_thaw(outer, [parent, worker])
    inner.cut()
    while "the lock on inner is in doubt" not in job.hear():
        pass
    eventually(lambda: is_frozen(parent))
    promised(not within(2, lambda: not is_frozen(parent)), "the command runs while its lock is in doubt")
