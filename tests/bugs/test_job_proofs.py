"""The lock of a `fablock run` whose own processes are killed is freed only on the kernel's word."""
import contextlib
import os
import pathlib
import signal
import sys

import pytest

from cgroups import Cgroup, cgroup_of, needs_cgroups
from known import needs_namespaces, needs_root, promised, works
from peers import CONTAINER, Peer
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Relay, Server
from test_wrapped_jobs import (RESETS_LIMITS, WORK, family, freeze_and_thaw, kill_every_fablock_of,
                               numbers_from, state_of)

USER = 61221  # It owns nothing.
AS_USER = "setpriv", "--reuid", USER, "--regid", USER, "--clear-groups"
# As sudo(8) does, it starts its command with no descriptor but the streams. Then it leaves that an orphan.
CLOSES_DESCRIPTORS = sys.executable, "-c", "import subprocess, sys; subprocess.Popen(sys.argv[1:]); input()"
HIDES = *RESETS_LIMITS, "env", "-i", *CLOSES_DESCRIPTORS
LEASE = 2


def is_running(pid):
    return state_of(pid) not in "XZ"


def watched(scene, pid):
    """It is killed at the test's end, wherever it has gone."""
    handle = os.pidfd_open(pid)

    def end():
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(handle, signal.SIGKILL)
        os.close(handle)

    scene.callback(end)
    return pid


def worker_of(scene, job):
    numbers_from(job)
    [worker] = eventually(lambda: [one for one in family(job.pid) if name_of(one) == "sleep"])
    return watched(scene, worker)


def name_of(pid):
    return pathlib.Path(f"/proc/{pid}/comm").read_text().strip()


def shared_region(scene, *options):
    region = scene.region(*options)
    for path in scene.folder, *scene.folder.glob("region*"):
        os.chown(path, USER, USER)
    return region


def users_run(scene, *arguments, inside=()):
    return scene.start(*inside, *AS_USER, scene.shared_build() / "bin/fablock", "run", *arguments, cwd="/")


def as_under_sudo(scene):
    """The start of a command that becomes another user, whom USER may not signal."""
    program = scene.folder / "setpriv"
    program.write_bytes(pathlib.Path("/usr/bin/setpriv").read_bytes())
    os.chown(program, USER + 1, USER)
    program.chmod(0o4750)
    other = program, "--reuid", USER + 1
    if not works(*map(str, (*AS_USER, *other, "true"))):
        pytest.skip("needs a folder that allows setuid programs")
    return other


def doubt(scene, region):
    return next(filter(None, (peer["revocation_held_up"] for peer in scene.status(region)["peers"])), None)


def held_up(scene, region, rival):
    """Why the job's revocation is held up, if it is. The rival must not get its lock."""
    promised(not rival.can_lock("job", 0.2), "the lock was granted beside the job's work")
    return doubt(scene, region)


def job_in_doubt(scene, region, wrapper=HIDES):
    """An ordinary user's, with no cgroup. One try of its host has looked at it, and left."""
    job = users_run(scene, "--lease", LEASE, region, "job", "--", *wrapper, *WORK)
    worker = worker_of(scene, job)
    kill_every_fablock_of(job)
    for _ in range(2):
        promised(scene.attempt("run", "-w", 0.5, region, "job", "--", "true")[0] == 1,
                 "the lock was granted")
    promised(within(PATIENCE / 3, lambda: doubt(scene, region)), "status does not say why")
    return worker


@needs_cgroups
@pytest.mark.parametrize("depth", [0, 2])
def test_cgroup_ends_work_that_has_lost_all_else(scene, depth):
    region, inner = scene.region(), scene.region(name="inner")
    nested = [word for number in range(depth) for word in (FABLOCK, "run", inner, f"lock{number}", "--")]
    job = scene.spawn("run", "--lease", 600, region, "job", "--", *nested, *HIDES, "setsid", *WORK)
    worker = worker_of(scene, job)
    group = cgroup_of(worker)
    kill_every_fablock_of(job)
    scene.grant(region, "job")
    promised(not is_running(worker), "the worker runs on")
    assert not group.exists()
    for number in range(depth):
        assert scene.grant(inner, f"lock{number}")[1]


@needs_cgroups
def test_descriptor_ends_work_that_has_left_the_cgroup(scene):
    """pam_systemd moves `su` and `sudo` to a session's cgroup."""
    region, session = scene.region(), Cgroup(scene)
    job = scene.spawn("run", region, "job", "--", *RESETS_LIMITS, "env", "-i", *session.entry, *WORK)
    worker = worker_of(scene, job)
    stranger = scene.start(*session.entry, "sh", "-c", "echo there; read line")
    stranger.expect("there")
    kill_every_fablock_of(job)
    scene.grant(region, "job")
    promised(not is_running(worker), "the worker runs on")
    assert stranger.finish(stdin=b"\n")[0] == 0


@needs_root
@needs_cgroups
def test_peer_that_may_not_kill_waits_for_the_jobs_end(scene):
    region = shared_region(scene)
    job = scene.spawn("run", "--lease", LEASE, region, "job", "--", *WORK)
    worker = worker_of(scene, job)
    kill_every_fablock_of(job)
    heir = users_run(scene, region, "job", "--", "echo", "granted")
    promised(heir.hear(2 * LEASE) is None, "the lock was granted beside the worker")
    assert "still runs" in eventually(lambda: doubt(scene, region))
    os.kill(worker, signal.SIGKILL)
    heir.expect("granted")


@needs_root
@needs_namespaces
@pytest.mark.parametrize("kind", ["shim", "served"])
def test_lock_with_no_proof_is_held_on_every_host_until_revoked(scene, kind):
    region = shared_region(scene)
    if kind == "served":
        region = Server(scene, region, "--memory").start().url
    worker = job_in_doubt(scene, region)
    elsewhere = Peer(scene, region, inside=CONTAINER)
    promised(not elsewhere.can_lock("job", 2 * LEASE), "another host has the lock")
    assert is_running(worker)
    why = doubt(scene, region)
    assert "no cgroup" in why and why in scene.fablock("status", region)
    os.kill(worker, signal.SIGKILL)
    scene.fablock(*why.split("`")[1].replace("REGION", region).split()[1:])
    assert elsewhere.can_lock("job", PATIENCE / 2)


@needs_root
def test_direct_host_heeds_no_request_without_proof(scene):
    """The other host asks before this one has a peer. The operator is on the other host too."""
    region = shared_region(scene, "--fabric", "direct", "--hosts", "alpha,beta")
    job = users_run(scene, "--lease", LEASE, "--host", "alpha", region, "job", "--", *HIDES, *WORK)
    worker_of(scene, job)
    kill_every_fablock_of(job)
    beta = Peer(scene, region, host="beta")
    eventually(lambda: doubt(scene, region))
    Peer(scene, region, host="alpha")
    promised(not beta.can_lock("job", LEASE), "the lock was granted beside the worker")
    eventually(lambda: "no cgroup" in doubt(scene, region))
    scene.fablock("revoke", "--host", "beta", "--pid", job.pid, region)
    assert beta.can_lock("job", PATIENCE / 2)


@needs_root
@pytest.mark.parametrize("wrapper", [CLOSES_DESCRIPTORS, RESETS_LIMITS], ids=["limit", "descriptor"])
def test_work_with_no_cgroup_is_killed_but_proves_nothing(scene, wrapper):
    worker = job_in_doubt(scene, shared_region(scene), wrapper=wrapper)
    promised(not is_running(worker), "the worker runs on")


@needs_root
def test_restore_frees_a_lock_in_doubt(scene):
    job_in_doubt(scene, region := shared_region(scene))
    scene.fablock("restore", region)
    assert scene.grant(region, "job")[1]


@needs_root
def test_killed_waiter_needs_no_proof(scene):
    region = shared_region(scene)
    holder = Peer(scene, region).holding("job")
    waiter = users_run(scene, "--lease", 600, region, "job", "--", "true")
    eventually(lambda: scene.domain(region, "job")["waiters"])
    kill_every_fablock_of(waiter)
    holder.run("guard.unlock()")
    assert holder.can_lock("job", PATIENCE / 2)


@needs_root
def test_job_ended_in_an_outage_needs_no_operator(scene):
    """Its keeper saw it end, and could not tell the region."""
    server = Server(scene, shared_region(scene)).start()
    at_home = "env", f"XDG_STATE_HOME={scene.folder}/users"
    job = users_run(scene, "--lease", LEASE, server.url, "job", "--", *WORK, inside=at_home)
    numbers_from(job)
    server.process.end()
    while "frozen" not in job.hear():
        pass
    assert job.end(signal.SIGTERM) == 75
    server.start()
    assert users_run(scene, server.url, "job", "--", "true", inside=at_home).finish()[0] == 0


@needs_root
@needs_cgroups
@pytest.mark.parametrize("removed", [False, True])
def test_end_of_a_service_is_proof(scene, removed):
    """Its user may make no cgroup. The service's other processes are strangers to the job."""
    region, service = shared_region(scene), Cgroup(scene)
    stranger = scene.start(*service.entry, "sh", "-c", "echo there; read line")
    stranger.expect("there")
    job = users_run(scene, "--lease", 600, region, "job", "--", *HIDES, *WORK, inside=service.entry)
    worker_of(scene, job)
    kill_every_fablock_of(job)
    assert scene.attempt("run", "-n", region, "job", "--", "true")[0] == 1
    assert stranger.poll() is None
    service.remove() if removed else service.kill()
    promised(scene.attempt("run", "-w", PATIENCE / 2, region, "job", "--", "true")[0] == 0,
             "it is still held")


@needs_root
@needs_cgroups
def test_delegated_cgroup_serves_an_ordinary_user(scene):
    region, service = shared_region(scene), Cgroup(scene, owner=USER)
    job = users_run(scene, "--lease", 600, region, "job", "--", *HIDES, *WORK, inside=service.entry)
    worker = worker_of(scene, job)
    kill_every_fablock_of(job)
    assert users_run(scene, region, "job", "--", "true").finish()[0] == 0
    promised(not is_running(worker), "the worker runs on")
    assert not service.children()


@needs_root
@needs_cgroups
def test_freeze_misses_work_of_another_user(scene):
    """As under sudo, the job has a process that the keeper may not signal."""
    relay = Relay(scene, Server(scene, shared_region(scene), "--memory").start())
    service, other = Cgroup(scene, owner=USER), as_under_sudo(scene)
    job = users_run(scene, "--allow-sudo", "--lease", 4, relay.url, "job", "--", *other, *WORK,
                    inside=service.entry)
    worker = worker_of(scene, job)

    def is_frozen():
        return "frozen 1" in (cgroup_of(worker) / "cgroup.events").read_text()

    relay.cut()
    promised(within(PATIENCE / 3, is_frozen), "the worker runs while the lock is in doubt")
    relay.mend()
    eventually(lambda: not is_frozen())
    job.kill()
    eventually(lambda: not is_running(worker))


@needs_root
@needs_namespaces
@pytest.mark.parametrize("cgroup", ["none", pytest.param("left", marks=needs_cgroups)])
def test_work_that_cannot_be_frozen_keeps_the_lock(scene, cgroup):
    server = Server(scene, shared_region(scene), "--memory").start()
    relay = Relay(scene, server)
    job = users_run(scene, "--allow-sudo", "--lease", LEASE, relay.url, "job", "--",
                    "sh", "-c", '"$@"; true', "sh", *as_under_sudo(scene), *WORK,
                    inside=Cgroup(scene, owner=USER).entry if cgroup == "left" else ())
    worker = worker_of(scene, job)
    if cgroup == "left":  # As pam_systemd moves it.
        (Cgroup(scene).path / "cgroup.procs").write_text(str(worker))
    promised(within(PATIENCE / 3, lambda: scene.status(server.url)["peers"][0].get("unfreezable_work", True)),
             "the keeper does not tell of the worker")
    elsewhere = Peer(scene, server.url, inside=CONTAINER)
    relay.cut()
    assert "cannot freeze" in eventually(lambda: held_up(scene, server.url, elsewhere))
    relay.mend()
    assert held_up(scene, server.url, elsewhere) and is_running(worker)
    os.kill(worker, signal.SIGKILL)
    assert elsewhere.can_lock("job", PATIENCE / 2)
    assert job.finish()[0] == os.EX_TEMPFAIL


@needs_namespaces
def test_dead_container_is_proof(scene):
    region = shared_region(scene)
    script = '"$@" & read killed; "$1" run -w 0.5 "$5" job -- true; echo tried; read ended'
    box = scene.start(*CONTAINER, *AS_USER, "sh", "-c", script, "sh", scene.shared_build() / "bin/fablock",
                      "run", "--lease", LEASE, region, "job", "--", *HIDES, *WORK, cwd="/")
    worker_of(scene, box)
    kill_every_fablock_of(box)
    box.say()
    while box.hear() != "tried":
        pass
    outside = Peer(scene, region)
    promised(not outside.can_lock("job", 2 * LEASE), "the lock was granted beside the worker")
    box.finish(stdin=b"\n")
    if os.readlink("/proc/self/ns/pid") != "pid:[4026531836]":
        pytest.skip("needs the machine's first PID namespace")
    assert outside.can_lock("job", PATIENCE / 2)


@needs_cgroups
@pytest.mark.parametrize("ending", ["exit", "no command", "no region", "front", "keeper", "both"])
def test_run_leaves_no_cgroup_behind(scene, ending):
    """If both are killed and no peer of the region comes, the next `run` of any region tidies up."""
    region, service = scene.region(), Cgroup(scene)

    def run(*arguments):
        return scene.start(*service.entry, FABLOCK, "run", *arguments)

    if ending in ("front", "keeper", "both"):
        job = run(region, "job", "--", "sh", "-c", "echo $PPID $$; exec sleep 600")
        keeper, command = numbers_from(job)
        assert service.children() == [cgroup_of(command)]
        if ending == "both":
            kill_every_fablock_of(job)
            eventually(lambda: "populated 0" in (service.children()[0] / "cgroup.events").read_text())
            job.finish()
            job = run(scene.region(name="other"), "job", "--", "true")
        else:
            os.kill(job.pid if ending == "front" else keeper, signal.SIGKILL)
    else:
        job = run(region + "x" * (ending == "no region"), "job", "--", "true" if ending == "exit" else "/")
    assert job.finish()[0] is not None
    assert not service.children()


@needs_namespaces
@pytest.mark.parametrize("user", ["root", "ordinary"])
def test_pid_namespace_dies_with_the_keeper(scene, user):
    """Nobody kills the work, and an ordinary user needs no cgroup for the proof."""
    if user == "ordinary" and not works(*map(str, AS_USER), "unshare", "--user", "--pid", "--fork", "true"):
        pytest.skip("needs user namespaces")
    region = shared_region(scene)
    arguments = "--pid-namespace", "--lease", 600, region, "job", "--", *HIDES, "setsid", *WORK
    job = scene.spawn("run", *arguments) if user == "root" else users_run(scene, *arguments)
    worker = worker_of(scene, job)
    kill_every_fablock_of(job)
    promised(within(PATIENCE, lambda: not is_running(worker)), "the worker runs on")
    assert scene.grant(region, "job")[1]


@needs_namespaces
def test_pid_namespace_is_frozen_and_thawed_with_a_run_inside(scene):
    relay = Relay(scene, Server(scene, scene.region(), "--memory").start())
    job = scene.spawn("run", "--pid-namespace", "--lease", 4, relay.url, "job", "--",
                      FABLOCK, "run", "--lease", 600, scene.region(name="inner"), "job", "--", *WORK)
    worker = worker_of(scene, job)
    freeze_and_thaw(relay, [worker])
    os.kill(worker, signal.SIGKILL)
    assert (ending := job.finish())[0] == 0, ending


@needs_namespaces
def test_pid_namespace_keeps_statuses_signals_and_leftovers(scene):
    region = scene.region()

    def run(script):
        return scene.spawn("run", "--pid-namespace", region, "job", "--", "sh", "-c", script)

    assert run("(sleep 0.01 &); cat /proc/$$/comm").finish() == (0, "sh\n")
    assert not scene.grant(region, "job")[1]
    assert run("exit 3").finish()[0] == 3
    status, said = run("sleep 600 &").finish()
    assert status == 0 and "left running" in said
    for send in os.kill, os.killpg:
        job = run("echo held; exec sleep 600")
        job.expect("held")
        send(job.pid, signal.SIGTERM)
        assert job.finish()[0] == 128 + signal.SIGTERM
    job = run("echo held; exec sleep 600")
    job.expect("held")
    scene.fablock("revoke", "--pid", job.pid, region)
    assert job.finish()[0] == 75
    assert scene.attempt("run", "--pid-namespace", region, "job", "--", "/")[0] == 69
    assert "run it outside" in run(f"{FABLOCK} restore {region}").finish()[1]
