"""Submissions to a server whose disk is nearly full."""
import ctypes
import os

import pytest

import fablock
from known import needs_namespaces, needs_root, promised
from peers import Peer
from scene import PATIENCE, eventually
from servers import Server
from volumes import CLONE_NEWNS, run, small_disk


@needs_root
@needs_namespaces
def test_full_server_submit_kills_every_life(scene):
    disk = scene.folder / "disk"
    disk.mkdir()
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    run("mount", "--make-rprivate", "/")
    run("mount", "-t", "tmpfs", "-o", "size=96m", "disk", disk)
    scene.callback(run, "umount", "--lazy", disk)
    url = Server(scene, scene.region(name="disk/region", size="1G", domains=8, peers=4)).start().url
    with fablock.Table(url) as table:
        column = table.column("events", 16 << 20)
        column.append(b"first")
        room = os.statvfs(disk)
        run("fallocate", "--length", room.f_bavail * room.f_frsize - (2 << 20), disk / "ballast")

        def refusal():
            try:
                column.submit(b"x" * 5000).wait(PATIENCE / 3)
            except fablock.Error as error:
                return error

        error = eventually(refusal)  # The server looks at its disk only now and then.
        os.remove(disk / "ballast")
        promised(isinstance(error, fablock.errors.NoSpace), f"the submission gave {error!r}")
        with pytest.raises(fablock.errors.NoSpace):
            table.flush()


@needs_namespaces
def test_refused_append_all_ends_lone_writers_life(scene):
    """The disk has long been nearly full and there is one writer, so a refusal must cost it no lock."""
    disk = small_disk(scene, "200M")
    server = Server(scene, scene.region(name="disk/region", domains=16, peers=4, size="2G")).start()
    with open(disk / "ballast", "wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, os.statvfs(disk).f_bavail * 4096 - (45 << 20))
    writer = Peer(scene, server.url, lease=60)
    writer.run("columns = [fablock.Column(table.domain(name, 100 << 20)) for name in 'abcd']")
    writer.holding("leader")
    assert writer.attempt("fablock.append_all(columns, [bytes(15 << 20)] * 4)") == "NoSpace"
    promised(writer.attempt("guard.check()") == "done", writer.value)
