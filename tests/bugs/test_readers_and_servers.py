"""A reader's lock on a region's file keeps no server out, and lets no second one in."""
import fcntl
import os
import signal
import sys

import pytest

from known import known_bug, needs_namespaces, promised
from peers import CONTAINER, Peer
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Server
from test_readers_locks import lock_as_reader, released, with_a_row


@needs_namespaces
def test_readers_lock_keeps_restarted_container_out(scene):
    def contained():
        server = Server(scene, region, "--no-steward")
        return server, server.try_start(command=(*CONTAINER, FABLOCK))

    Server(scene, region := with_a_row(scene)).start().process.end()
    lock_as_reader(scene, region)
    for _ in range(2):
        server, started = contained()
        promised(started, server.said())
        rival, started = contained()
        assert not started and "another server is serving" in rival.said()
        assert scene.fablock("cat", server.url, "rows") == "row"
        server.process.end()


def test_readers_lock_keeps_first_server_out(scene):
    """The last peer of that file ended in a section."""
    lock_as_reader(scene, region := released(scene, "v3"))
    server = Server(scene, region)
    promised(server.try_start(), server.said())
    scene.grant(server.url, "job")


def test_readers_lock_keeps_dropped_rows_space(scene):
    lock_as_reader(scene, region := scene.region(peers=4, domains=4, size="64M"))
    writer = Peer(scene, region)  # In this process, closing the file would end the reader's lock.
    writer.run("column = table.column('rows', size=16 << 20)")  # One of 8 MiB or less keeps its pages.
    writer.run("for _ in range(4): column.append(b'r' * (1 << 20))")
    blocks = os.stat(region).st_blocks
    writer.run("column.truncate()")
    promised(within(PATIENCE, lambda: os.stat(region).st_blocks < blocks), "no page was given back")


@pytest.mark.parametrize("name", ["v1", "v2", "v3"])
def test_readers_lock_blocks_restore_of_an_earlier_format(scene, name):
    lock_as_reader(scene, region := released(scene, name))
    status, said = scene.attempt("restore", "--accept-loss", "--above", 99, region)
    promised("open in another process" not in said, said)
    assert status == 0, said
    assert scene.fablock("cat", region, "clean") == "first\nsecond\n"


@known_bug
def test_readers_flock_blocks_upgrade_from_format_1(scene):
    region = released(scene, "v1")
    fcntl.flock(scene.enter_context(open(region, "rb")), fcntl.LOCK_SH)
    status, said = scene.attempt("append", region, "clean", stdin="third")
    assert status == 0 or "open in a program of an earlier release" in said, said
    promised(status == 0, said)


@pytest.mark.parametrize("killed", [False, True])
def test_a_takeover_beside_a_readers_lock_waits_for_a_punch_and_no_longer(scene, killed):
    lock_as_reader(scene, region := scene.region(peers=4, domains=4, size="64M"))
    notice = scene.folder / "puncher"
    stalling = "env", f"LD_PRELOAD={scene.program('stalled_punch')}", f"PUNCHER={notice}"
    holder, heir = Peer(scene, region, inside=stalling), Peer(scene, region)
    holder.run("column = table.column('rows', size=16 << 20); column.append(b'r' * (1 << 20))")
    notice.touch()
    holder.begin("column.truncate()")
    puncher = int.from_bytes(eventually(notice.read_bytes), sys.byteorder)
    try:
        os.kill(holder.process.pid, signal.SIGKILL)
        assert not heir.can_lock("rows", 2), "a hole could have been punched in the next owner's rows"
        if killed:
            os.kill(puncher, signal.SIGKILL)
    finally:
        notice.unlink()
    assert heir.can_lock("rows", PATIENCE / 2)
