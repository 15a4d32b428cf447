"""Marks outlast what they watch, and do not stand in the way of ordinary work."""
import contextlib
import os
import pathlib
import shutil
import signal
import subprocess

import pytest

from files import copy
from known import needs_namespaces, needs_root, promised
from peers import Peer
from scene import FABLOCK, within
from servers import Server, url_of
from volumes import Volume, needs_volumes, run

SHAPE = "--peers", 4, "--domains", 8, "--size", "16M"
SMALL = dict(peers=4, domains=8, size="16M")

WORKER = """
    guard = fablock.Table(sys.argv[1]).lock("events")
    print("holding")
    sys.stdin.readline()
    for _ in range(200):
        guard.append(b"row")
        time.sleep(0.01)
    print("done")
    sys.stdin.readline()
"""


def as_user(user):
    return dict(user=user, group=user, extra_groups=[])


def used_region(scene):
    (scene.folder / "live").mkdir()
    region = scene.region(name="live/region", **SMALL)
    scene.grant(region, "nightly")
    return region


def assert_refused_until_a_restore(scene, region, highest):
    status, said = scene.attempt("run", region, "nightly", "--", "printenv", "FABLOCK_EPOCH")
    promised(status != 0 and "fablock restore" in said, f"epoch {said} follows {highest}")
    scene.restore_with_loss("--above", 1, region)  # It must know better.
    epoch = scene.grant(region, "nightly")[0]
    promised(epoch > highest + 2**32, f"epoch {epoch} follows {highest}")  # Beyond the clock's floor.


class Snapshot:
    """Of the folder `live`. It keeps the region's inode, as a snapshot of the disk does."""

    def __init__(self, scene):
        self.live, self.original = scene.folder / "live", scene.folder / "original"
        self.contents = shutil.copytree(self.live, scene.folder / "contents", copy_function=copy)
        os.link(self.live / "region", self.original)

    def roll_back(self):
        (self.live / "region").unlink()
        self.original.rename(self.live / "region")
        shutil.copytree(self.contents, self.live, copy_function=copy, dirs_exist_ok=True)


def test_set_aside_folder_lowers_epochs(scene):
    region, live = used_region(scene), scene.folder / "live"
    scene.fablock("backup", region, scene.folder / "monday")
    scene.fablock("restore", scene.folder / "monday")
    live.rename(scene.folder / "aside")
    live.mkdir()
    os.rename(scene.folder / "monday", region)
    highest = scene.grant(region, "nightly")[0]
    live.rename(scene.folder / "tried")
    os.rename(scene.folder / "aside", live)
    assert_refused_until_a_restore(scene, region, highest)


def test_an_unrelated_folder_may_take_the_place_of_a_restored_one(scene):
    (scene.folder / "other").mkdir()
    epoch = scene.grant(scene.region(name="other/region", **SMALL), "nightly")[0]
    region = used_region(scene)
    scene.fablock("restore", region)
    os.rename(scene.folder / "live", scene.folder / "aside")
    os.rename(scene.folder / "other", scene.folder / "live")
    scene.grant_after(region, "nightly", epoch)


@pytest.mark.parametrize("by", ["a format", "a backup"])
def test_snapshot_before_replacement_lowers_epochs(scene, by):
    region, backup = used_region(scene), scene.folder / "monday"
    scene.fablock("backup", region, backup)
    snapshot = Snapshot(scene)
    if by == "a format":
        scene.fablock("init", "--force", region, *SHAPE)
    else:
        scene.fablock("restore", backup)
        backup.rename(region)
    highest = scene.grant(region, "nightly")[0]
    snapshot.roll_back()
    assert_refused_until_a_restore(scene, region, highest)


def test_snapshot_restore_ignores_second_mark(scene):
    region = used_region(scene)
    snapshot = Snapshot(scene)
    scene.fablock("restore", region, env=os.environ | {"XDG_STATE_HOME": str(scene.folder / "administrator")})
    highest = max(scene.grant(region, "nightly")[0] for _ in range(5))
    snapshot.roll_back()
    assert_refused_until_a_restore(scene, region, highest)


@pytest.mark.parametrize("sync", range(1, 7))
def test_killed_restore_trusts_staging_note(scene, monkeypatch, sync):
    region = used_region(scene)
    (scene.folder / "backups").mkdir()
    monday, tuesday = scene.folder / "backups/monday", scene.folder / "backups/tuesday"
    for backup in monday, tuesday:
        scene.fablock("backup", region, backup)
    monkeypatch.setenv("XDG_STATE_HOME", str(scene.folder / "administrator"))
    doomed = os.environ | {"LD_PRELOAD": str(scene.program("killed_at_sync")), "KILL_AT_SYNC": str(sync)}
    assert scene.attempt("restore", "--above", 1, monday, env=doomed)[0] == -signal.SIGKILL
    scene.fablock("restore", "--above", 1, monday)
    monday.rename(region)
    status, said = scene.attempt("restore", tuesday)
    promised(status != 0 and "--above" in said, "the note among the backups counts")


@needs_root
def test_deleted_regions_mark_blocks_init(scene):
    scene.folder.chmod(0o1777)
    command, region = scene.shared_build() / "bin/fablock", scene.folder / "region"
    work = ("init", region, *SHAPE), ("run", region, "nightly", "--", "true"), ("check", region)
    for user in 61201, 61202, 61202:
        for arguments in work:
            status, said = scene.start(command, *arguments, **as_user(user)).finish()
            promised(status == 0, said)
        region.unlink()


@needs_root
def test_refused_upgrade_locks_out_release(scene):
    run("tar", "-xf", pathlib.Path(__file__).parents[1] / "cli/regions/v2.tar.gz", "-C", scene.folder)
    region = scene.folder / "region"
    region.chmod(0o666)
    label = region.read_bytes()[:64]
    command = scene.shared_build() / "bin/fablock"
    status, said = scene.start(command, "run", region, "nightly", "--", "true", **as_user(61201)).finish()
    assert status != 0 and "fablock-mark" in said, said
    promised(region.read_bytes()[:64] == label, "the release can no longer open it")


@needs_namespaces
def test_new_container_misses_its_mark(scene):
    scene.region(**SMALL)
    for folder in "image/data", "root":
        (scene.folder / folder).mkdir(parents=True)
    (scene.folder / "image/data/region").touch()
    container = f"""
        mkdir upper$0 work$0
        mount -t overlay -o lowerdir=image,upperdir=upper$0,workdir=work$0 image root || exit 99
        mount --bind region root/data/region &&
        XDG_STATE_HOME=$PWD/root/state {FABLOCK} run root/data/region job -- true
    """
    for number in range(3):
        job = scene.start("unshare", "--mount", "sh", "-c", container, number, cwd=scene.folder)
        status, said = job.finish()
        if status == 99:
            pytest.skip("needs overlayfs")
        promised(status == 0, said)


@needs_volumes
@pytest.mark.parametrize("fault", ["frozen", "failed"])
def test_frozen_state_disk_revokes_peers(scene, monkeypatch, fault):
    """Also failed-state-disk-kills-peers."""
    volume = Volume(scene)
    monkeypatch.setenv("XDG_STATE_HOME", str(volume.folder))
    worker = scene.python(WORKER, scene.region(**SMALL))
    worker.expect("holding")
    if fault == "frozen":
        run("fsfreeze", "--freeze", volume.folder)
        scene.callback(subprocess.run, ["fsfreeze", "--unfreeze", volume.folder])
    else:
        volume.write_back()
        volume.drop_out()
    maps = pathlib.Path(f"/proc/{worker.pid}/maps").read_text()
    worker.say()
    promised(worker.hear(30) == "done", "the peer has stopped with the state folder's disk")
    promised(str(volume.folder) not in maps, "a fault of that disk can raise SIGBUS")


def test_a_peer_that_stays_keeps_the_second_mark_up(scene):
    scene.python(WORKER, scene.region(**SMALL)).expect("holding")

    def marks():
        return sorted(mark.read_bytes() for mark in (scene.folder / "state/fablock/marks").iterdir())

    joined = marks()
    promised(within(60, lambda: marks() != joined), "it hears only of joins and closes")


def test_marks_thread_reads_environment(scene):
    """A program may change its environment while a table is open, and no thread of ours may be reading it."""
    peer = Peer(scene, scene.region(**SMALL))
    peer.run(f"os.environ['XDG_STATE_HOME'] = {str(scene.folder / 'later')!r}; table.close(); del table")
    promised(not (scene.folder / "later").exists(), "the marks have followed the variable")


@pytest.mark.parametrize("unused, jobs", [(0, 20), (1, 20), (0, 1), (1, 1)])
def test_unused_stripe_serves_among_used_ones(scene, unused, jobs):
    used, spare = scene.region("--stripes", 2, **SMALL), scene.folder / "spare"
    copy(used, spare)
    servers = [Server(scene, used, "--stripe", stripe).start() for stripe in range(2)]
    url = url_of(*servers)
    for _ in range(jobs):
        highest = scene.grant(url, "nightly")[0]
    servers[unused].process.end(signal.SIGTERM)
    servers[unused].path = spare
    servers[unused].start()
    status, said = scene.attempt("ls", url)
    promised(status != 0 and f"stripe {unused} is served from a file that was never used" in said, said)
    servers[unused].process.end(signal.SIGTERM)
    servers[unused].path = used
    servers[unused].start()
    scene.grant_after(url, "nightly", highest)


def test_marks_pile_up_in_memory(scene):
    """A region that is made anew in one place leaves no marks of its forerunners."""
    job = scene.folder / "job"
    for _ in range(12):
        shutil.rmtree(job, ignore_errors=True)
        job.mkdir()
        scene.fablock("run", scene.region(name="job/region", **SMALL), "orders", "--", "true")
    marks = list((scene.folder / "state/fablock/marks").rglob("*"))
    promised(len(marks) <= 5, f"{len(marks)} marks are left")
    twins = 0
    for twin in pathlib.Path(f"/dev/shm/fablock-marks-{os.geteuid()}").glob("*"):
        with contextlib.suppress(FileNotFoundError):
            twins += bytes(job) in twin.read_bytes()
    promised(twins <= 5, f"{twins} twins are left")


def test_unused_first_stripe_of_format_2_is_served_blank(scene):
    """Format 2 made this region with two stripes, and never opened it."""
    archive = pathlib.Path(__file__).parent / "regions/v2-unused.tar.gz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", scene.folder], check=True)
    used, spare = scene.folder / "region", scene.folder / "spare"
    copy(used, spare)
    servers = [Server(scene, used, "--stripe", stripe, "--no-steward").start() for stripe in range(2)]
    Peer(scene, url := url_of(*servers)).holding("nightly").process.pause()
    servers[0].process.end(signal.SIGTERM)
    servers[0].path = spare
    servers[0].start()
    status, said = scene.attempt("ls", url, env=os.environ | {"XDG_STATE_HOME": str(scene.folder / "new")})
    promised(status != 0 and "stripe 0 is served from a file that was never used" in said, said)


def test_every_visit_locks_dev_shm(scene):
    """A program that loses its processor under that lock holds up every other's marks."""
    region = used_region(scene)
    watched = os.environ | {"LD_PRELOAD": str(scene.program("needless_mkdir"))}
    status, said = scene.attempt("append", region, "nightly", stdin="row", env=watched)
    assert status == 0, said
    promised("/dev/shm" not in said, said)
