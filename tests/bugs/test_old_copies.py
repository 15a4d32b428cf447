"""An older copy of a region's file never passes for the latest, by path or under a lone server."""
import contextlib
import glob
import os
import shutil
import signal
import subprocess

import pytest

from files import copy
from known import needs_root, promised
from machines import empty_the_memory
from servers import Server, url_of

SMALL = dict(peers=4, domains=8, size="16M")
NOBODY = dict(user=61201, group=61201, extra_groups=[])


class Place:
    """A region's path, and how it is used."""

    def __init__(self, scene, served):
        (scene.folder / "live").mkdir()
        self.scene = scene
        self.path = scene.region(name="live/region", **SMALL)
        self.server = Server(scene, self.path) if served else None

    @contextlib.contextmanager
    def open(self, *options):
        if not self.server:
            yield self.path
            return
        self.server.path = self.path
        yield self.server.start(*options).url
        self.server.process.end(signal.SIGTERM)

    def restore_backup(self, backup, highest):
        """One that was taken through a URL needs --above."""
        self.scene.fablock("restore", backup, *(("--above", highest) if self.server else ()))

    def grant(self, *options):
        with self.open(*options) as region:
            return self.scene.grant(region, "nightly")

    def grant_after(self, last, *options, has_twin=True):
        with self.open(*options) as region:
            epoch = self.scene.grant_after(region, "nightly", last)
        assert self.server or not has_twin or epoch == last + 1
        return epoch

    def refused_until_a_restore(self, highest, *how, is_old=True):
        with self.open() as region:
            status, said = self.scene.attempt("run", region, "nightly", "--", "true")
            promised(status != 0 and "fablock restore" in said, "an older copy was used")
            if is_old:
                self.scene.restore_with_loss(*how, region)
            else:
                self.scene.fablock("restore", *how, region)
        epoch, dirty = self.grant()
        # The clock's floor alone would pass the few epochs that a test can lose.
        promised(epoch > highest + 2**32 and dirty, f"epoch {epoch} follows {highest}")
        return said

    def marks(self):
        return glob.glob(self.path + ".fablock-mark*")


@pytest.fixture(params=["by path", "served"])
def place(scene, request):
    return Place(scene, request.param == "served")


def test_old_copy_passes_without_mark(scene, place, monkeypatch):
    monkeypatch.delenv("XDG_STATE_HOME")
    monkeypatch.delenv("HOME", raising=False)
    place.grant()
    copy(place.path, scene.folder / "old")
    highest = place.grant()[0]
    copy(scene.folder / "old", place.path)
    for mark in place.marks():
        os.unlink(mark)
    empty_the_memory(place.path)
    assert "is missing" in place.refused_until_a_restore(highest, is_old=False)


def test_moved_vouches_for_a_served_file_whose_mark_was_deleted(scene):
    place = Place(scene, served=True)
    epoch = place.grant()[0]
    for mark in place.marks():
        os.unlink(mark)
    place.grant_after(place.grant_after(epoch, "--moved"))


def test_disk_snapshot_repeats_epochs(scene, place):
    place.grant()
    snapshot = shutil.copytree(scene.folder / "live", scene.folder / "snapshot", copy_function=copy)
    highest = place.grant()[0]
    shutil.copytree(snapshot, scene.folder / "live", copy_function=copy, dirs_exist_ok=True)
    assert "state/fablock/marks" in place.refused_until_a_restore(highest, "--above", highest)


def test_a_snapshot_from_just_before_its_last_peer_was_killed_is_refused(scene):
    place = Place(scene, served=False)
    scene.fablock("append", place.path, "nightly", stdin="first")
    if subprocess.getoutput(f"stat --file-system --format %T {scene.folder}") == "tmpfs":
        pytest.skip("needs a disk")
    peer = scene.python("""
        column = fablock.Table(sys.argv[1]).column("nightly")
        os.system(f"cp -r --sparse=always {sys.argv[2]}/live {sys.argv[2]}/snapshot")
        print(column.append(b"row").epoch)
        os.kill(os.getpid(), signal.SIGKILL)
    """, place.path, scene.folder)
    highest = int(peer.hear())
    peer.wait()
    shutil.copytree(scene.folder / "snapshot", scene.folder / "live", copy_function=copy, dirs_exist_ok=True)
    place.refused_until_a_restore(highest, "--above", highest)


def test_set_aside_file_lowers_epochs(scene, place):
    backup, aside = scene.folder / "live/monday", scene.folder / "live/aside"
    first = place.grant()[0]
    with place.open() as region:
        scene.fablock("backup", region, backup)
    place.restore_backup(backup, first)
    os.rename(place.path, aside)
    os.rename(backup, place.path)
    highest = place.grant()[0]
    os.rename(aside, place.path)
    place.refused_until_a_restore(highest)


def test_second_return_to_backup_refused(scene, place):
    highest = first = place.grant()[0]
    with place.open() as region:
        scene.fablock("backup", region, scene.folder / "monday")
    for _ in range(2):
        copy(scene.folder / "monday", scene.folder / "copy")
        place.restore_backup(scene.folder / "copy", first)  # The note must supply the later epochs.
        os.rename(scene.folder / "copy", place.path)
        for _ in range(3):
            with place.open() as region:
                status, said = scene.attempt("run", region, "nightly", "--", "printenv", "FABLOCK_EPOCH")
            promised(status == 0 and int(said) > highest, said)
            highest = int(said)


def test_a_folder_or_a_file_that_is_moved_goes_on(scene, place):
    epoch = place.grant()[0]
    os.rename(scene.folder / "live", scene.folder / "moved")
    place.path = str(scene.folder / "moved/region")
    epoch = place.grant_after(epoch, has_twin=False)
    place.path = shutil.move(place.path, str(scene.folder / "renamed"))
    place.grant_after(epoch, has_twin=False)


@pytest.mark.parametrize("state", ["unset", "a file", "damaged marks"])
def test_work_goes_on_without_the_second_mark(scene, place, monkeypatch, state):
    epoch = place.grant()[0]
    if state == "unset":
        monkeypatch.delenv("XDG_STATE_HOME")
        monkeypatch.delenv("HOME", raising=False)
    elif state == "a file":
        monkeypatch.setenv("XDG_STATE_HOME", place.path)
    else:
        for mark in (scene.folder / "state/fablock/marks").rglob("*"):
            if mark.is_file():
                mark.write_bytes(b"\xff" * 100)
    place.grant_after(place.grant_after(epoch, has_twin=False), has_twin=False)


def test_the_second_marks_of_deleted_regions_do_not_pile_up(scene):
    for name in "abc":
        (scene.folder / name).mkdir()
        scene.grant(scene.region(name=f"{name}/region", **SMALL), "nightly")
        if name != "a":
            shutil.rmtree(scene.folder / name)
    assert len(os.listdir(scene.folder / "state/fablock/marks")) == 2


def test_a_copy_from_before_the_first_serve_does_not_open_by_path(scene):
    place = Place(scene, served=False)
    place.grant()
    copy(place.path, scene.folder / "old")
    server = Server(scene, place.path).start()
    highest = scene.grant(server.url, "nightly")[0]
    server.process.end(signal.SIGTERM)
    copy(scene.folder / "old", place.path)
    place.refused_until_a_restore(highest)


@needs_root
def test_shared_file_misses_old_copy(scene):
    region = scene.region(**SMALL)
    os.chmod(region, 0o666)
    command = scene.shared_build() / "bin/fablock"
    status, said = scene.start(command, "append", region, "events", **NOBODY).finish(stdin=b"row")
    promised(status != 0 and "region.fablock-mark" in said, "a user wrote without the mark")
    assert scene.start(command, "check", region, **NOBODY).finish()[0] == 0
    os.chmod(region + ".fablock-mark", 0o666)
    assert scene.start(command, "append", region, "events", **NOBODY).finish(stdin=b"row")[0] == 0


def test_moved_serves_unrestored_backup(scene):
    region, backup = scene.region(**SMALL), scene.folder / "monday"
    scene.fablock("backup", region, backup)
    highest = scene.grant(region, "nightly")[0]
    server = Server(scene, backup, "--moved")
    promised(not server.try_start(), "a backup is served as it is")
    assert "fablock restore" in server.said() and "--moved" not in server.said()
    scene.fablock("restore", backup)
    assert scene.grant(server.start().url, "nightly")[0] > highest


def test_swapped_stripe_files_serve_blank(scene):
    first, second = scene.region("--stripes", 2, **SMALL), str(scene.folder / "second")
    copy(first, second)
    servers = [Server(scene, path, "--stripe", stripe).start() for stripe, path in enumerate([first, second])]
    highest = scene.grant(url_of(*servers), "nightly")[0]

    def swap():
        for server in servers:
            server.process.end(signal.SIGTERM)
        servers[0].path, servers[1].path = servers[1].path, servers[0].path
        return url_of(*(server.start() for server in servers))

    status, said = scene.attempt("run", swap(), "nightly", "--", "true")
    promised(status != 0 and "never was served" in said, "the stripes are served blank")
    scene.grant_after(swap(), "nightly", highest)
