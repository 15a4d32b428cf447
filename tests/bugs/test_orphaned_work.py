"""No work of a `fablock run` goes on beside the next owner, after a kill or under sudo."""
import os
import pathlib
import signal

from cgroups import Cgroup, needs_cgroups
from known import known_bug, needs_namespaces, needs_root, promised
from peers import CONTAINER, Peer
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Relay, Server
from test_job_proofs import (AS_USER, HIDES, LEASE, USER, as_under_sudo, doubt, held_up, is_running, name_of,
                             shared_region, users_run, watched, worker_of)
from test_wrapped_jobs import WORK, family, kill_every_fablock_of, numbers_from, stop


def kill_all_that_look_like_fablock(job, program=FABLOCK):
    """As killall(1), `pkill -f` and `start-stop-daemon --exec` would together."""
    def matches(pid):
        folder = pathlib.Path(f"/proc/{pid}")
        return (b"fablock" in (folder / "comm").read_bytes() or (folder / "exe").samefile(program)
                or b"bin/fablock" in (folder / "cmdline").read_bytes())

    found = list(filter(matches, family(job.pid)))
    for sign in signal.SIGSTOP, signal.SIGKILL:
        for pid in reversed(found):
            os.kill(pid, sign)


@needs_namespaces
def test_other_host_takes_over_beside_orphans(scene):
    region = scene.region()
    job = scene.spawn("run", "--lease", 4 * LEASE, region, "job", "--", *WORK)
    worker = worker_of(scene, job)
    kill_all_that_look_like_fablock(job)
    assert Peer(scene, region, inside=CONTAINER).can_lock("job", PATIENCE / 2)
    promised(not is_running(worker), "the worker runs on")


def test_stopped_reaper_wakes_when_the_others_are_killed(scene):
    job = scene.spawn("run", "--lease", 600, scene.region(), "job", "--", *WORK)
    worker = worker_of(scene, job)
    own = [one for one in family(job.pid) if name_of(one) in ("fablock", "run-reaper")]
    for process in own:
        stop(watched(scene, process))
    kill_all_that_look_like_fablock(job)
    promised(within(PATIENCE / 3, lambda: not is_running(worker)), "the worker runs on")


@needs_cgroups
def test_session_work_outlives_killed_run(scene):
    region = scene.region()
    job = scene.spawn("run", region, "job", "--", *HIDES, *Cgroup(scene).entry, *WORK)
    worker = worker_of(scene, job)
    eventually(lambda: has_told_of_strays(scene, region))
    kill_all_that_look_like_fablock(job)
    scene.grant(region, "job")
    promised(not is_running(worker), "the worker runs on")


def has_told_of_strays(scene, region):
    return scene.status(region)["peers"][0].get("stray_work", True)


def job_with_an_unseen_stray(scene, region):
    """Gives the stopped front, reaper and keeper, and a worker that has left the cgroup since their stop."""
    job = scene.spawn("run", "--lease", 600, region, "job", "--", *HIDES, *WORK)
    worker = worker_of(scene, job)
    own = [one for one in family(job.pid) if name_of(one) in ("fablock", "run-reaper")]
    for process in own:
        stop(process)
    (Cgroup(scene).path / "cgroup.procs").write_text(str(worker))
    return own, worker


@needs_cgroups
def test_neighbour_leaves_a_job_to_its_reaper(scene):
    """Only the reaper knows of the stray, and it is slow here."""
    region = scene.region()
    (front, *_, keeper), worker = job_with_an_unseen_stray(scene, region)
    neighbour = Peer(scene, region)
    os.kill(keeper, signal.SIGKILL)
    promised(not neighbour.can_lock("job", LEASE) or not is_running(worker), "the worker runs on")
    os.kill(front, signal.SIGCONT)
    assert neighbour.can_lock("job", PATIENCE / 2) and not is_running(worker)


@needs_cgroups
def test_empty_cgroup_is_no_proof_once_work_has_left_it(scene):
    """A service manager kills the whole service, with the reaper, and spares the session."""
    region, service = scene.region(), Cgroup(scene)
    job = scene.start(*service.entry, FABLOCK, "run", region, "job", "--",
                      *HIDES, *Cgroup(scene).entry, *WORK)
    worker = worker_of(scene, job)
    eventually(lambda: has_told_of_strays(scene, region))
    service.kill()
    heir = Peer(scene, region)
    promised(not heir.can_lock("job", LEASE), "the lock was granted beside the worker")
    advice = eventually(lambda: doubt(scene, region)).split("`")[1]
    os.kill(worker, signal.SIGKILL)
    scene.fablock(*advice.replace("REGION", region).split()[1:])
    assert heir.can_lock("job", PATIENCE / 2)


@needs_root
def test_killed_run_with_no_cgroup_keeps_lock(scene):
    region = shared_region(scene)
    job = users_run(scene, "--lease", 600, region, "job", "--", *HIDES, *WORK)
    worker = worker_of(scene, job)
    kill_all_that_look_like_fablock(job, scene.shared_build() / "bin/fablock")
    promised(Peer(scene, region).can_lock("job", PATIENCE / 3), "the lock waits for an operator")
    assert not is_running(worker)


@known_bug
@needs_namespaces
def test_other_host_takes_over_from_unseen_orphan(scene):
    """The reaper is killed too."""
    region = scene.region()
    job = scene.spawn("run", "--lease", LEASE, region, "job", "--", *WORK)
    worker = worker_of(scene, job)
    kill_every_fablock_of(job)
    assert Peer(scene, region, inside=CONTAINER).can_lock("job", PATIENCE / 2)
    promised(not is_running(worker), "the worker runs on")


@known_bug
@needs_cgroups
def test_work_leaves_cgroup_and_closes_descriptor(scene):
    """The reaper is killed too, before the keeper has seen the work leave."""
    own, worker = job_with_an_unseen_stray(scene, region := scene.region())
    for process in reversed(own):
        os.kill(process, signal.SIGKILL)
    scene.grant(region, "job")
    promised(not is_running(worker), "the worker runs on")


@needs_root
def test_command_gains_no_privileges_unless_it_is_allowed(scene):
    words = shared_region(scene), "job", "--", *as_under_sudo(scene), "id", "-u"
    promised(users_run(scene, *words).finish()[0] != 0, "the command became another user")
    assert users_run(scene, "--allow-sudo", *words).finish() == (0, f"{USER + 1}\n")


@needs_root
def test_keeper_finds_work_of_another_user_that_needed_no_sudo(scene):
    """The service has the right to change its user, and none to signal that user's processes."""
    region = shared_region(scene)
    job = scene.start(*AS_USER, "--inh-caps", "+setuid", "--ambient-caps", "+setuid",
                      scene.shared_build() / "bin/fablock", "run", region, "job", "--",
                      "setpriv", "--reuid", USER + 1, *WORK, cwd="/")
    worker_of(scene, job)
    promised(within(PATIENCE / 3, lambda: scene.status(region)["peers"][0]["unfreezable_work"]),
             "the keeper does not tell of the worker")


@needs_root
@needs_namespaces
def test_sudo_work_runs_beside_next_owner(scene):
    """The step under sudo begins only once the keeper is cut off."""
    server = Server(scene, shared_region(scene), "--memory").start()
    relay, elsewhere = Relay(scene, server), Peer(scene, server.url, inside=CONTAINER)
    job = users_run(scene, "--allow-sudo", "--lease", 4 * LEASE, relay.url, "job", "--",
                    "sh", "-c", 'echo $$; read go; "$@"', "sh", *as_under_sudo(scene), "cat")
    numbers_from(job)
    relay.cut()
    job.say()
    assert "cannot freeze" in eventually(lambda: held_up(scene, server.url, elsewhere))
    relay.mend()
    assert job.finish()[0] == os.EX_TEMPFAIL
    assert elsewhere.can_lock("job", PATIENCE / 2)


def test_killed_reaper_and_keeper_leave_job_running(scene):
    """The front inherits a child of the shell's, and so adopts no orphans."""
    job = scene.start("sh", "-c", 'true & exec "$@"', "sh", FABLOCK, "run", scene.region(), "job", "--",
                      *WORK)
    worker = worker_of(scene, job)
    guardians = [one
                 for one in family(job.pid) if one != job.pid and name_of(one) in ("fablock", "run-reaper")]
    for sign in signal.SIGSTOP, signal.SIGKILL:
        for process in reversed(guardians):
            os.kill(process, sign)
    job.wait(PATIENCE)
    promised(not is_running(worker), "the worker runs on")
