"""`fablock run` ends when it should, and gets a dead holder's lock."""
import itertools
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import time

import pytest

from cgroups import needs_cgroups
from known import known_bug, needs_namespaces, needs_root, promised, works
from peers import CONTAINER, STUCK, Peer
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Server

STRANGER = 61201  # A user who owns nothing.
PR_SET_DUMPABLE = 4
OWN_CLOCK = "unshare", "--time", "--fork", "--monotonic"


def test_run_never_exits_under_kill_loop(scene):
    """A stop script sends SIGTERM until the process is gone. The command dies at the first."""
    region = scene.region()
    for _ in range(5):
        job = scene.spawn("run", region, "job", "--", "sh", "-c", "echo held; read line")
        job.expect("held")
        promised(within(PATIENCE, lambda: job.terminate() or job.poll() is not None), "it is still there")


@needs_root
def test_refused_run_waits_for_ever(scene):
    """A user who may only read a served file is refused a seat, with status 77."""
    region = scene.region()
    os.chmod(region, 0o644)
    url = Server(scene, region).start().url
    job = scene.start(scene.shared_build() / "bin/fablock", "run", url, "job", "--", "true",
                      user=STRANGER, group=STRANGER, extra_groups=[], cwd=scene.folder)
    promised((ending := job.finish())[0] == 77, ending)


@needs_root
@needs_namespaces
def test_run_misses_hidden_processes(scene):
    """It kills what its command leaves running, even where /proc hides a process that is not dumpable."""
    region = scene.region()
    for path in scene.folder, *scene.folder.glob("region*"):
        os.chown(path, STRANGER, STRANGER)
    hiding = "sh", "-c", 'mount -t proc -o hidepid=invisible proc /proc && "$@"; exit', "sh"
    stranger = "setpriv", "--reuid", STRANGER, "--regid", STRANGER, "--clear-groups"
    agent = f"""
        import ctypes, os, signal
        ctypes.CDLL(None).prctl({PR_SET_DUMPABLE}, 0)
        print("left") if os.fork() else signal.pause()
    """
    job = scene.start(*CONTAINER, *hiding, *stranger, scene.shared_build() / "bin/fablock", "run", region,
                      "job", "--", sys.executable, "-c", textwrap.dedent(agent), cwd=scene.folder)
    job.expect("left")
    promised(job.finish(STUCK)[0] is not None, "it waits for the hidden process, and keeps the lock")


def family(pid):
    with open(f"/proc/{pid}/task/{pid}/children") as children:
        return [member for child in children.read().split() for member in family(int(child))] + [pid]


def has_exited(pid):
    try:
        with open(f"/proc/{pid}/status") as file:
            status = file.read()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status


@needs_cgroups
def test_run_n_leaves_dead_neighbours_lock(scene):
    """A joiner acts on a crash on its own host, even if it does not wait for the lock."""
    region = scene.region()
    scene.start("sh", "-c", "for _ in $(seq 300); do sleep 600 & done; echo busy; wait").expect("busy")
    job = scene.spawn("run", "--lease", 600, region, "nightly", "--", "sh", "-c", "echo held; read line")
    job.expect("held")
    victims = family(job.pid)
    for sign in signal.SIGSTOP, signal.SIGKILL:  # All at once, as when a control group is killed.
        for pid in victims:
            os.kill(pid, sign)
    job.wait()
    eventually(lambda: all(map(has_exited, victims)))

    def revokes_it():
        """A try may give up only once it has spent a second on the job."""
        began = time.monotonic()
        scene.attempt("run", "-n", region, "nightly", "--", "true")
        took, is_left = time.monotonic() - began, bool(scene.status(region)["peers"])
        promised(not is_left or took > 1, "the dead holder is still a peer")
        return not is_left

    promised(within(PATIENCE, revokes_it), "every try runs out of time")
    eventually(lambda: scene.attempt("run", "-n", region, "nightly", "--", "true")[0] == 0)


def test_run_n_spares_a_holder_that_is_paused_within_its_lease(scene):
    region = scene.region()
    holder = Peer(scene, region, lease=600).holding("nightly")
    holder.process.pause()
    for _ in range(3):
        assert scene.attempt("run", "-n", region, "nightly", "--", "true")[0] == 1
    holder.process.resume()
    holder.run("guard.unlock()")


@pytest.mark.parametrize("machines", ["one", "many"])
def test_stateless_tries_never_free_silent_holder(scene, machines):
    """Each try has a new state folder, as in a new container, and lasts less than the holder's lease."""
    if machines == "many" and not works(*OWN_CLOCK, "1", "true"):
        pytest.skip("needs time namespaces")
    region, tries = scene.region(), itertools.count()
    Peer(scene, region, lease=3).holding("nightly").process.pause()

    def gets_the_lock():
        state = os.environ | {"XDG_STATE_HOME": tempfile.mkdtemp(dir=scene.folder)}
        inside = (*OWN_CLOCK, 1000 * next(tries)) if machines == "many" else ()
        one_try = scene.start(*inside, FABLOCK, "run", "-n", region, "nightly", "--", "true", env=state)
        return one_try.finish()[0] == 0

    promised(within(PATIENCE, gets_the_lock), "every try finds the lock held")


def test_reused_time_namespace_revokes_holder(scene):
    """Each try's clock is an hour ahead of the last one's, and its namespace may get the same number."""
    if not works(*OWN_CLOCK, "1", "true"):
        pytest.skip("needs time namespaces")
    region = scene.region()
    Peer(scene, region, lease=1000).holding("nightly").process.pause()
    for hours in range(6):
        state = os.environ | {"XDG_STATE_HOME": tempfile.mkdtemp(dir=scene.folder)}
        one_try = scene.start(*OWN_CLOCK, 3600 * hours, FABLOCK, "run", "-n", region, "nightly", "--", "true",
                              env=state)
        promised(one_try.finish()[0] == 1, "the holder was revoked within its lease")


def test_short_lived_programs_never_free_silent_holder(scene):
    """The same with programs that use the library."""
    region = scene.region()
    Peer(scene, region, lease=2).holding("nightly").process.pause()

    def gets_the_lock():
        one_try = f"with fablock.Table({region!r}) as table: table.lock('nightly', 0.01)"
        return Peer(scene).attempt(one_try) == "done"

    promised(within(PATIENCE, gets_the_lock), "every try finds the lock held")


@known_bug(steady=False)
def test_killed_tries_never_free_silent_holder(scene):
    """None of the programs closes its table. On a crowded machine one may stay for the holder's lease."""
    region = scene.region()
    Peer(scene, region, lease=2).holding("nightly").process.pause()

    def gets_the_lock():
        program = Peer(scene, region)
        granted = program.can_lock("nightly", 0.01)
        program.process.end()
        return granted

    promised(within(6, gets_the_lock), "every try finds the lock held")


def test_run_n_waits_three_seconds_for_stranger(scene):
    """A peer that nobody can fence holds nothing. A try beside it must not wait for a live holder."""
    region = scene.region("--fabric", "direct", "--hosts", "alpha,beta")
    holder = Peer(scene, region, host="alpha").holding("job")
    stranger = Peer(scene, region, host="beta", lease=0.5)
    stranger.process.end()
    eventually(lambda: "no confirmed fence" in str(scene.status(region)))
    # It lets go as soon as anybody queues, which a try never does.
    holder.begin(f"""
        import subprocess
        status = [{str(FABLOCK)!r}, 'status', '--json', {region!r}]
        while not any(one['waiters'] for one in json.loads(subprocess.check_output(status))['domains']):
            pass
        guard.unlock()
    """)
    for _ in range(4):
        promised(scene.attempt("run", "-n", "--host", "alpha", region, "job", "--", "true")[0] == 1,
                 "it waited for the holder")
        time.sleep(0.5)  # A later try finds the stranger silent for its lease.


def test_run_swallows_term_sent_by_program_path(scene):
    """A stop script signals what `pidof /path/to/fablock` lists, which goes by the executable."""
    job = scene.spawn("run", scene.region(), "job", "--", "sh", "-c", "echo held; read line")
    job.expect("held")

    def children():
        return list(map(int, pathlib.Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()))

    def listed():
        return [one for one in [*children(), job.pid] if os.path.samefile(f"/proc/{one}/exe", FABLOCK)]

    within(PATIENCE / 3, lambda: len(children()) == len(listed()) == 2)  # They may still be starting.
    for process in listed():
        os.kill(process, signal.SIGTERM)
    promised(within(PATIENCE, lambda: job.poll() is not None), "the job runs on")


def mapped_by_each(job):
    """What each of a `run`'s own processes has mapped, once its witness has started again."""
    def children():
        return pathlib.Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()

    def maps():
        return {int(one): pathlib.Path(f"/proc/{one}/maps").read_text() for one in [*children(), job.pid]}

    job.expect("held")
    eventually(lambda: not all(os.path.samefile(f"/proc/{one}/exe", job.args[0]) for one in children()))
    eventually(lambda: all("libstdc++" in each for each in maps().values()))
    return maps()


def test_relocatable_install_doubles_signals(scene):
    """A witness that cannot find a library by $ORIGIN dies, and Ctrl-C then reaches the command twice."""
    for folder in "bin", "lib":
        (scene.folder / folder).mkdir()
    needed = subprocess.run(["ldd", FABLOCK], check=True, capture_output=True, text=True).stdout.split()
    library = shutil.copy(next(word for word in needed if "/libstdc++" in word), scene.folder / "lib")
    program = shutil.copy(FABLOCK, scene.folder / "bin")
    job = scene.start(program, "run", scene.region(), "job", "--", "sh", "-c", "echo held; read line",
                      env=os.environ | {"LD_LIBRARY_PATH": "$ORIGIN/../lib"})
    promised(all(str(library) in each for each in mapped_by_each(job).values()), "it looks elsewhere")


@needs_root
def test_execute_only_install_doubles_signals(scene):
    """The witness lives though the loader may not read the program. Without it, Ctrl-C comes twice."""
    region, program = scene.region(), scene.shared_build() / "bin/fablock"
    program.chmod(0o711)
    for path in scene.folder, *scene.folder.glob("region*"):
        os.chown(path, STRANGER, STRANGER)
    job = scene.start(program, "run", region, "job", "--", "sh", "-c", "echo held; read line",
                      user=STRANGER, group=STRANGER, extra_groups=[], cwd=scene.folder)
    job.expect("held")
    children = pathlib.Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()

    def one_has_died():
        return any(") Z " in pathlib.Path(f"/proc/{one}/stat").read_text() for one in children)

    promised(not within(1, one_has_died), "the witness has died")


@known_bug
def test_run_swallows_term_sent_by_fuser(scene):
    """A stop script signals what `fuser /path/to/fablock` lists, which goes by what is mapped."""
    job = scene.spawn("run", scene.region(), "job", "--", "sh", "-c", "echo held; read line")
    listed = [one for one, mapped in mapped_by_each(job).items() if os.path.realpath(FABLOCK) in mapped]
    for process in listed:
        os.kill(process, signal.SIGTERM)
    promised(within(STUCK, lambda: job.poll() is not None), "the job runs on")


def test_fence_daemon_dirties_finished_job(scene):
    """The fence command leaves a helper behind, as ssh does with ControlPersist."""
    region = scene.region("--fabric", "direct", "--hosts", "alpha,beta")
    dead = Peer(scene, region, host="beta", lease=1).holding("orders")
    job = scene.spawn("run", "--host", "alpha", "--fence-command", f"sleep {PATIENCE} >/dev/null 2>&1 &",
                      region, "job", "--", "sh", "-c", "echo held; read line")
    job.expect("held")
    dead.process.end()
    eventually(lambda: not scene.domain(region, "orders")["holder"])
    assert job.finish(stdin=b"\n")[0] == 0
    dirty = scene.fablock("run", "--host", "alpha", region, "job", "--", "sh", "-c", "echo $FABLOCK_DIRTY")
    promised(dirty.strip() == "0", "a job that succeeded left its domain dirty")
