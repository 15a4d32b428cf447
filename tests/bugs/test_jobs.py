"""`fablock run` lets no two commands overlap, and nothing kills a healthy one."""
import fcntl
import os
import shutil
import signal
import time

import pytest

from cgroups import needs_cgroups
from files import copy, flip
from known import known_bug, needs_namespaces, needs_root, promised
from machines import empty_the_memory
from peers import CONTAINER, STUCK, Peer
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Server
from test_wrapped_jobs import numbers_from, parent_of, stop

SHAPE = "--peers", 8, "--domains", 64, "--size", "256M"  # A served region keeps its own.
ACCEPTING_TOOLS = pytest.mark.parametrize("tool", [["restore", "--accept-loss"], ["init", "--force", *SHAPE]],
                                          ids=["restore", "format"])

HEADER = 2 << 20  # Its place in the file.
USER, OTHER = 61211, 61212  # They own nothing.
WAITING = "sleep 600 & echo $PPID; wait"
# Each step starts the next and exits, until the test takes its file away.
RESPAWNING = 'echo \'echo >> "$0.log"; sh "$0" &\' > "$0.step"; sh "$0.step"; ' + WAITING


class Job:
    """A `fablock run` whose processes share a kernel lock, so that it shows whether any of them is left."""

    def __init__(self, scene, region, script=WAITING, lease=600, program=FABLOCK, **how):
        self.token = scene.folder / "token"
        self.token.touch()
        self.token.chmod(0o666)
        self.front = scene.start(program, "run", "--lease", lease, region, "job", "--",
                                 "flock", "--no-fork", self.token, "sh", "-c", script, self.token, **how)
        [self.keeper] = numbers_from(self.front)
        self.reaper = parent_of(self.keeper)
        self.keepers_handle = os.pidfd_open(self.keeper)
        scene.callback(self._end)

    def _end(self):
        self.token.with_suffix(".step").unlink(missing_ok=True)
        try:
            signal.pidfd_send_signal(self.keepers_handle, signal.SIGKILL)
        except ProcessLookupError:
            pass
        os.close(self.keepers_handle)

    def stop_keepers_ancestors(self):
        """Each would continue its child, or end the job once that was killed."""
        self.front.pause()
        stop(self.reaper)

    def stop_guardians(self):
        self.stop_keepers_ancestors()
        os.kill(self.keeper, signal.SIGSTOP)

    def kill_guardians(self):
        self.stop_keepers_ancestors()
        for process in self.keeper, self.reaper, self.front.pid:
            os.kill(process, signal.SIGKILL)

    def gone(self):
        with self.token.open() as token:
            try:
                fcntl.flock(token, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
        return True


def as_user(scene, user, group):
    return dict(user=user, group=group, extra_groups=[], cwd=scene.folder)


def crowd_the_process_table(scene):
    scene.start("sh", "-c", "for _ in $(seq 300); do sleep 600 & done; echo busy; wait").expect("busy")


def own_state(scene):
    """For a job that must not write to the state folder while that is being deleted."""
    return dict(env=os.environ | {"XDG_STATE_HOME": str(scene.folder / "jobs-state")})


def lose_marks(scene, region):
    for mark in scene.folder.glob("region.fablock-mark*"):
        mark.unlink()
    shutil.rmtree(scene.folder / "state")
    empty_the_memory(region)


def region_for_all(scene):
    region = scene.region()
    for path in scene.folder.glob("region*"):
        path.chmod(0o666)
    return region


@pytest.mark.parametrize("served", [False, True])
def test_restore_leaves_command_running(scene, served):
    """A restore wipes the seats, so it ends the jobs that they name."""
    region = Server(scene, scene.region()).start().url if served else scene.region()
    job = Job(scene, region)
    job.stop_guardians() if served else job.kill_guardians()
    scene.fablock("restore", region)
    promised(job.gone(), "the command outlives the restore")


@pytest.mark.parametrize("kind", ["shim", "direct", "served"])
def test_forced_format_overlaps_commands(scene, kind):
    fabric = "--fabric", "direct" if kind == "direct" else "shim"
    region = scene.region(*fabric)
    if kind == "served":
        region = Server(scene, region).start().url
    job = Job(scene, region)
    job.stop_guardians()
    scene.fablock("init", "--force", region, *fabric, *SHAPE)
    promised(job.gone(), "the command outlives the format")


@pytest.mark.parametrize("tool", [["restore"], ["init", "--force", *SHAPE]], ids=["restore", "format"])
def test_restore_of_servers_file_spares_command(scene, tool):
    """No peer has opened the file by its path. The same tool must leave the command alone, given a copy."""
    server = Server(scene, region := scene.region()).start()
    job = Job(scene, server.url)
    job.stop_guardians()
    server.process.end(signal.SIGTERM)
    copy(region, twin := scene.folder / "copy")
    scene.fablock(*tool, "--above", 9, *["--accept-loss"] * (tool == ["restore"]), twin)
    assert not job.gone()
    scene.fablock(*tool, region)
    promised(job.gone(), "the command goes on")


@pytest.mark.parametrize("tool", [["restore"], ["init", "--force", *SHAPE]], ids=["restore", "format"])
def test_restored_copy_kills_originals_command(scene, tool):
    """Its keeper has no server, and so cannot answer that its seat is in another region."""
    server = Server(scene, region := scene.region()).start()
    job = Job(scene, server.url)
    server.process.end(signal.SIGTERM)
    copy(region, twin := scene.folder / "copy")
    scene.fablock("restore", "--accept-loss", "--above", 9, twin)
    assert not job.gone()
    scene.fablock(*tool, twin)
    promised(not job.gone(), "the original's command was killed")


@ACCEPTING_TOOLS
def test_restore_of_refused_file_spares_command(scene, tool):
    """A server refuses the file since its marks are gone, though it is the one that the job used."""
    server = Server(scene, region := scene.region()).start()
    job = Job(scene, server.url, **own_state(scene))
    job.stop_guardians()
    server.process.end(signal.SIGTERM)
    lose_marks(scene, region)
    scene.fablock(*tool, "--above", 2**32, region)
    promised(job.gone(), "the command goes on")


def test_restore_of_damaged_header_spares_command(scene):
    job = Job(scene, region := scene.region())
    job.kill_guardians()
    flip(region, HEADER, 200)
    scene.fablock("restore", "--accept-loss", "--above", 9, region)
    promised(job.gone(), "the command goes on")


def test_restored_copy_by_path_kills_originals_command(scene):
    job = Job(scene, region := scene.region())
    job.stop_guardians()
    copy(region, twin := scene.folder / "copy")
    for _ in range(2):
        scene.fablock("restore", "--accept-loss", "--above", 9, twin)
        promised(not job.gone(), "the original's command was killed")


@ACCEPTING_TOOLS
def test_killed_servers_refused_file_is_told_from_its_copy(scene, tool):
    """Its mark is damaged, and only its log has the job's seat."""
    server = Server(scene, region := scene.region()).start()
    job = Job(scene, server.url, **own_state(scene))
    job.stop_guardians()
    server.process.end()
    for mark in scene.folder.glob("region.fablock-mark*"):
        mark.write_bytes(b"x" * mark.stat().st_size)
    shutil.rmtree(scene.folder / "state")
    empty_the_memory(region)
    copy(region, twin := scene.folder / "copy")
    scene.fablock(*tool, "--above", 2**32, twin)
    promised(not job.gone(), "the original's command was killed")
    scene.fablock(*tool, "--above", 2**32, region)
    promised(job.gone(), "the command goes on")


def job_after_restore_of_older_state(scene, tool, pattern):
    """Its guardians are stopped, and the files that match go back."""
    server = Server(scene, region := scene.region()).start()
    job = Job(scene, server.url)
    job.stop_guardians()
    server.process.end(signal.SIGTERM)
    earlier = {file: scene.folder / f"earlier-{at}" for at, file in enumerate(scene.folder.glob(pattern))}
    for file, saved in earlier.items():
        copy(file, saved)
    scene.fablock("append", server.start().url, "events", stdin="later")
    server.process.end(signal.SIGTERM)
    for file, saved in earlier.items():
        copy(saved, file)
    scene.fablock(*tool, "--above", 2**32, region)
    return job


@ACCEPTING_TOOLS
def test_restore_of_file_that_went_back_spares_command(scene, tool):
    promised(job_after_restore_of_older_state(scene, tool, "region").gone(), "the command goes on")


@ACCEPTING_TOOLS
def test_restore_of_disk_that_went_back_spares_command(scene, tool):
    """Only distant marks remember later state, but the file is on the volume that it was served from."""
    promised(job_after_restore_of_older_state(scene, tool, "region*").gone(), "the command goes on")


@known_bug
def test_restore_of_file_from_before_the_run_spares_command(scene):
    server = Server(scene, region := scene.region()).start()
    server.process.end(signal.SIGTERM)
    copy(region, earlier := scene.folder / "earlier")
    job = Job(scene, server.start().url)
    job.stop_guardians()
    server.process.end(signal.SIGTERM)
    copy(earlier, region)
    scene.fablock("restore", "--accept-loss", "--above", 2**32, region)
    promised(job.gone(), "the command goes on")


@ACCEPTING_TOOLS
def test_refused_file_is_not_restored_under_its_own_run(scene, tool):
    server = Server(scene, region := scene.region()).start()
    job = scene.spawn("run", "--lease", 600, server.url, "admin", "--", "sh", "-c",
                      'echo held; read _; "$@" 2>&1; read _', "sh", FABLOCK, *tool, "--above", 2**32, region,
                      **own_state(scene))
    job.expect("held")
    server.process.end(signal.SIGTERM)
    lose_marks(scene, region)
    job.say()
    promised("run it outside" in (said := job.hear() or ""), said)


@pytest.mark.parametrize("served", [False, True])
@pytest.mark.parametrize("tool", [["restore"], ["init", "--force", *SHAPE]], ids=["restore", "format"])
def test_restore_under_run_kills_itself(scene, tool, served):
    region = Server(scene, scene.region()).start().url if served else scene.region()
    scene.fablock("append", region, "events", stdin="kept")
    status, said = scene.attempt("run", region, "admin", "--", FABLOCK, *tool, region)
    promised(status == 64 and "run it outside" in said, (status, said))
    assert scene.fablock("cat", region, "events") == "kept"


@pytest.mark.parametrize("tool", [["restore"], ["init", "--force", *SHAPE]], ids=["restore", "format"])
def test_format_under_run_kills_itself(scene, tool):
    """`sudo` and `env -i` clear the environment, by which a command could know its job."""
    region = Server(scene, scene.region()).start().url
    scene.fablock("append", region, "events", stdin="kept")
    status, said = scene.attempt("run", region, "admin", "--", "env", "-u", "FABLOCK_HELD", FABLOCK, *tool,
                                 region)
    promised(status == 64 and "run it outside" in said, (status, said))
    assert scene.fablock("cat", region, "events") == "kept"


def test_a_backup_can_be_restored_under_a_run_of_its_region(scene):
    region, backup = scene.region(), scene.folder / "backup"
    scene.fablock("backup", region, backup)
    scene.fablock("run", region, "admin", "--", FABLOCK, "restore", backup)


@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_revoke_on_copy_kills_command(scene, fabric):
    """Nor does any other command on a copy, such as a joiner that finds every seat silent."""
    region = scene.region("--fabric", fabric, peers=1)
    job = Job(scene, region, lease=2)
    for command in (("revoke", "--grace", 0, "--pid", job.front.pid), ("append", "-w", 4), ("restore",),
                    ("init", "--force", "--above", 9, "--size", "256M")):
        copy(region, twin := scene.folder / f"copy-for-{command[0]}")
        ending = scene.attempt(*command, twin, *["rows"] * (command[0] == "append"))
        promised(not job.gone(), (command, ending))


@pytest.mark.parametrize("by", ["keeper", "revoker"])
def test_respawning_command_survives_revoke(scene, by):
    region = scene.region()
    crowd_the_process_table(scene)
    for _ in range(3):
        job = Job(scene, region, RESPAWNING)
        if by == "revoker":
            job.stop_guardians()
        scene.fablock("revoke", "--grace", int(by == "keeper"), "--pid", job.front.pid, region)
        promised(job.gone(), "the script goes on after the revocation")


def test_respawning_command_is_frozen_while_the_lock_is_in_doubt(scene):
    server = Server(scene, scene.region()).start()
    crowd_the_process_table(scene)
    job = Job(scene, server.url, RESPAWNING, lease=4)
    server.process.pause()
    assert "frozen" in job.front.hear()
    log, sizes = scene.folder / "token.step.log", []
    for _ in range(2):
        time.sleep(0.3)
        sizes.append(log.stat().st_size)
    promised(sizes[1] - sizes[0] <= 1, "the script goes on")  # A write may have been under way.


def test_respawning_command_outruns_freeze(scene):
    """The keeper has many other children, so a pass over them takes longer than one step lives."""
    server = Server(scene, scene.region()).start()
    job = Job(scene, server.url, "(for _ in $(seq 500); do sleep 600 & done); " + RESPAWNING, lease=8)
    server.process.pause()
    assert "frozen" in job.front.hear()
    steps = (scene.folder / "token.step.log").stat
    before = steps().st_size
    # Each of the last two steps may have been in a write.
    promised(not within(1, lambda: steps().st_size > before + 2), "the script goes on")


def test_stopped_run_overlaps(scene):
    """With both guardians stopped, the command ends although no peer is there to end it."""
    job = Job(scene, scene.region(), lease=2)
    job.stop_guardians()
    promised(within(PATIENCE / 3, job.gone), "the command outlives the lease")


def job_under_a_debugger(scene, region, reaper_too=False):
    job = Job(scene, region, lease=3)
    debugger = scene.python("""
        import ctypes
        ptrace, ATTACH = ctypes.CDLL(None).ptrace, 16
        threads = [int(thread) for pid in sys.argv[1:] for thread in os.listdir(f'/proc/{pid}/task')]
        print(all(ptrace(ATTACH, thread, None, None) == 0 for thread in threads))
        input()
    """, *[job.reaper] * reaper_too, job.keeper)
    if debugger.hear() != "True":
        pytest.skip("needs the right to trace a process")
    return job


@needs_cgroups
def test_a_keeper_under_a_debugger_has_its_command_killed_by_the_revoker(scene):
    job = job_under_a_debugger(scene, region := scene.region(), reaper_too=True)
    scene.grant(region, "job")
    promised(job.gone(), "the command outlives the next grant")


def test_a_keeper_under_a_debugger_has_its_command_killed_by_the_reaper(scene):
    """The command ends although no peer of its host is there to end it."""
    job = job_under_a_debugger(scene, scene.region())
    promised(within(PATIENCE / 3, job.gone), "the command outlives the lease")


@known_bug(steady=False)
@needs_namespaces
@pytest.mark.parametrize("reaper_too", [False, True])
def test_other_host_takes_over_from_stopped_keeper(scene, reaper_too):
    """A reaper that runs has only its clock to be in time by."""
    job = job_under_a_debugger(scene, region := scene.region(), reaper_too)
    assert Peer(scene, region, inside=CONTAINER).can_lock("job", PATIENCE / 2)
    promised(job.gone(), "the command outlives the next grant")


def test_run_fails_after_server_pause(scene):
    server = Server(scene, scene.region()).start()
    job = scene.spawn("run", "--lease", 600, server.url, "job", "--", "sh", "-c",
                      "echo held; read line; echo done")
    job.expect("held")
    server.process.pause()
    job.say()
    job.expect("done")
    time.sleep(4)
    server.process.resume()
    promised((ending := job.finish())[0] == 0, ending)
    promised(not scene.grant(server.url, "job")[1], "the domain is dirty")


@needs_root
def test_run_outlives_lock_in_other_group(scene):
    """This user may make no cgroup, so the heir kills the command and then waits for an operator."""
    region, program = region_for_all(scene), scene.shared_build() / "bin/fablock"
    job = Job(scene, region, program=program, **as_user(scene, USER, USER))
    job.kill_guardians()
    heir = scene.start(program, "run", region, "job", "--", "true", **as_user(scene, USER, OTHER))
    promised(within(PATIENCE, job.gone), "the heir does not kill the command")
    eventually(lambda: any(peer["revocation_held_up"] for peer in scene.status(region)["peers"]))
    promised(heir.poll() is None, "the lock was granted with no proof")
    scene.fablock("revoke", "--grace", 0, "--pid", job.front.pid, region)
    assert (ending := heir.finish())[0] == 0, ending


@needs_root
def test_killed_keeper_overlaps_other_user(scene):
    """A waiter that may not kill the command leaves it to the reaper, which is slow here."""
    region, program = region_for_all(scene), scene.shared_build() / "bin/fablock"
    job = Job(scene, region, program=program, **as_user(scene, USER, USER))
    heir = scene.start(program, "run", region, "job", "--", "echo", "granted", **as_user(scene, OTHER, OTHER))
    eventually(lambda: len(scene.status(region)["peers"]) == 2)
    job.stop_keepers_ancestors()
    os.kill(job.keeper, signal.SIGKILL)
    promised(heir.hear(2) is None, "the lock was granted beside the command")
    job.front.resume()
    heir.expect("granted")
    promised(job.gone(), "the command outlives the next grant")


def test_run_kills_its_fence_command(scene):
    """A fence command that outlasts the job is none of the job's leftovers."""
    region = scene.region("--fabric", "direct", "--hosts", "alpha,beta")
    dead = Peer(scene, region, host="beta", lease=1).holding("orders")
    began, done = scene.folder / "began", scene.folder / "done"
    job = scene.spawn("run", "--host", "alpha", "--lease", 600, "--fence-command",
                      f"touch {began}; sleep {STUCK}; touch {done}", region, "job", "--", "sh", "-c",
                      "echo held; read line")
    job.expect("held")
    dead.process.end()
    eventually(began.exists)
    ending = job.finish(stdin=b"\n")
    promised(done.exists() and ending == (0, ""), ending)
