"""What is known of a job of `fablock run` is not lost, and is not taken for more than it is."""
import os
import signal

import pytest

from cgroups import needs_cgroups
from known import needs_namespaces, needs_root, promised
from peers import CONTAINER, Peer
from scene import FABLOCK, PATIENCE, eventually
from servers import Server
from test_job_proofs import (AS_USER, HIDES, LEASE, doubt, is_running, job_in_doubt, name_of, shared_region,
                             users_run, watched, worker_of)
from test_wrapped_jobs import WORK, family, kill_every_fablock_of, numbers_from


@needs_root
@needs_cgroups
@needs_namespaces
def test_peer_inside_job_dies_without_doubt(scene):
    """The host's only peer is a worker that has dropped its rights, and may not kill the rest."""
    region = shared_region(scene)
    join = f"import fablock, os, time; table = fablock.Table({region!r}); print(os.getpid()); time.sleep(600)"
    worker = *AS_USER, "env", f"PYTHONPATH={scene.shared_build()}/python", "/usr/bin/python3", "-uc", join
    job = scene.spawn("run", "--lease", LEASE, region, "job", "--",
                      "sh", "-c", 'sleep 600 & "$@" & wait', "sh", *worker, cwd="/")
    peer = watched(scene, numbers_from(job)[0])
    [work] = eventually(lambda: [watched(scene, one) for one in family(job.pid) if name_of(one) == "sleep"])
    kill_every_fablock_of(job)
    eventually(lambda: not is_running(peer))
    elsewhere = Peer(scene, region, inside=CONTAINER)
    promised(not elsewhere.can_lock("job", 2 * LEASE), "another host has the lock")
    assert is_running(work) and "a part of its command" in doubt(scene, region)
    Peer(scene, region)
    assert elsewhere.can_lock("job", PATIENCE / 2) and not is_running(work)


@needs_root
@needs_namespaces
def test_namesake_machine_overrides_doubt(scene):
    """A clone has this machine's name and id, and a boot of its own."""
    worker = job_in_doubt(scene, region := shared_region(scene))
    (boot := scene.folder / "boot").write_text("11111111-2222-3333-4444-555555555555\n")
    url = Server(scene, region).start().url
    rebooted = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    clone = "unshare", "--mount", "sh", "-c", rebooted, boot
    promised(not Peer(scene, url, inside=clone).can_lock("job", 2 * LEASE), "the clone has the lock")
    assert is_running(worker)


@needs_namespaces
@pytest.mark.parametrize("host", [(), CONTAINER], ids=["here", "elsewhere"])
def test_late_joiner_wipes_dead_keepers_record(scene, host):
    region = scene.region()
    job = scene.spawn("run", "--lease", LEASE, region, "job", "--", *HIDES, *WORK)
    worker = worker_of(scene, job)
    kill_every_fablock_of(job)
    job.wait()
    [keeper] = scene.status(region)["peers"]
    assert scene.start(scene.program("late_claim"), region, keeper["seat"]).finish() == (0, "")
    heir = Peer(scene, region, inside=host)
    promised(not heir.can_lock("job", 2 * LEASE), "the lock was granted beside the worker")
    assert is_running(worker)
    os.kill(worker, signal.SIGKILL)
    advice = eventually(lambda: doubt(scene, region)).split("`")[1]
    scene.fablock(*advice.replace("REGION", region).split()[1:])
    assert heir.can_lock("job", PATIENCE / 2)


@pytest.mark.parametrize("victim", ["front", "reaper", "keeper"])
def test_front_kills_strangers_orphan(scene, victim):
    """A helper is older than `run`, and leaves an orphan once the job has started."""
    region = scene.region()
    helper = "exec 3<&0; (read go <&3; echo $(setsid sleep 600 >/dev/null 2>&1 & echo $!)) &"
    job = scene.start("sh", "-c", f'{helper} exec "$@"', "sh", FABLOCK, "run", "--lease", 600, region, "job",
                      "--", "sh", "-c", "env -i setsid sleep 600 & echo $PPID $!; wait")
    keeper, worker = numbers_from(job)
    watched(scene, worker)
    job.say()
    daemon = watched(scene, numbers_from(job)[0])
    parent = [one for one in family(job.pid) if keeper in list(family(one))[1:]][-1]
    os.kill({"front": job.pid, "reaper": parent, "keeper": keeper}[victim], signal.SIGKILL)
    assert job.finish()[0] == (-signal.SIGKILL if victim == "front" else 75)
    assert scene.grant(region, "job")[1] and not is_running(worker)
    promised(is_running(daemon), "the helper's daemon was killed")


def test_run_with_a_helper_keeps_statuses_and_signals(scene):
    def run(script):
        return scene.start("sh", "-c", 'true & exec "$@"', "sh", FABLOCK, "run", region, "job", "--",
                           "sh", "-c", script)

    region = scene.region()
    assert run("exit 3").finish() == (3, "")
    for send in os.kill, os.killpg:
        job = run("echo held; exec sleep 600")
        job.expect("held")
        send(job.pid, signal.SIGTERM)
        assert job.finish()[0] == 128 + signal.SIGTERM


@needs_root
@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("ending", ["front", "keeper", "revoke"])
def test_nested_run_stuck_without_cgroup(scene, ending, depth):
    server = Server(scene, shared_region(scene), "--memory").start()
    at_home = "env", f"XDG_STATE_HOME={scene.folder}/users"
    command = scene.shared_build() / "bin/fablock"
    for attempt in range(3):
        locks = [f"inner{attempt}.{level}" for level in range(depth)]
        nested = [word for lock in locks
                  for word in (command, "run", "--lease", 600, server.url, lock, "--")]
        job = users_run(scene, server.url, "outer", "--", *nested, *WORK, inside=at_home)
        worker = worker_of(scene, job)
        if ending == "revoke":
            scene.fablock("revoke", "--grace", PATIENCE, "--pid", job.pid, server.url)
        else:
            keeper = next(one for one in list(family(job.pid))[1:] if name_of(one) == "fablock")
            os.kill(job.pid if ending == "front" else keeper, signal.SIGKILL)
        job.finish()
        assert not is_running(worker)
        for lock in locks:
            heir = users_run(scene, "-w", PATIENCE / 6, server.url, lock, "--", "true", inside=at_home)
            promised(heir.finish()[0] == 0, f"{lock} is still held")
