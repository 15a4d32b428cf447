"""A revocation reaches every peer that it should, and no other. A reader cannot hold it up."""
import fcntl
import os
import socket
import time

import pytest

from files import copy, find_all
from known import needs_namespaces, promised
from peers import Peer, outcomes
from scene import PATIENCE, eventually, within
from servers import Server, url_of

HOSTS = "--fabric", "direct", "--hosts", "alpha,beta"


def lock_as_reader(scene, region):
    fcntl.lockf(scene.enter_context(open(region, "rb")), fcntl.LOCK_SH)


def test_read_lock_blocks_reclaim(scene):
    region = scene.region()
    holder = Peer(scene, region).holding("job")
    lock_as_reader(scene, region)
    holder.process.end()
    promised(Peer(scene, region).can_lock("job", PATIENCE / 3), "the dead holder keeps its lock")


@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_read_lock_blocks_joins_and_restore(scene, fabric):
    """A restore may be refused while the reader is there. Deleted rows go all the same."""
    region = scene.region("--fabric", fabric)
    with open(region, "rb") as reader:
        fcntl.lockf(reader, fcntl.LOCK_SH)
        ending = scene.attempt("append", "-w", PATIENCE / 3, region, "rows", stdin="row" * 9999)
        promised(ending[0] == 0, ending)
        scene.fablock("rm", region, "rows")
    promised(not find_all(region, b"rowrowrow"), "the deleted row is still in the file")
    scene.fablock("restore", region)


def test_read_lock_blocks_server_start(scene):
    """Read permission only lets a user look, and its lock lets no second server in."""
    server = Server(scene, region := scene.region()).start()
    with open(region, "rb") as reader:
        for _ in range(2):
            server.process.end()
            fcntl.lockf(reader, fcntl.LOCK_SH)
            promised(server.try_start(), server.said())
        assert not Server(scene, region).try_start()
    assert not Server(scene, region).try_start()
    assert "stop that first" in scene.attempt("init", "--force", "--above", 9, region)[1]
    assert scene.grant(server.url, "job")[0] > 0


def test_read_lock_blocks_first_start(scene):
    """A real peer still keeps the server out, and loses nothing by its try."""
    lock_as_reader(scene, region := scene.region())
    peer, server = Peer(scene, region).holding("job"), Server(scene, region)
    assert not server.try_start() and "open in another process" in server.said()
    peer.run("table.column('rows').append(b'row'); guard.unlock(); table.close()")
    promised(server.try_start(), server.said())
    assert scene.fablock("cat", server.url, "rows") == "row"
    scene.grant_after(server.url, "job", 1)


def test_failed_first_start_ends_joining_peer(scene):
    """A server makes the file longer before it looks for peers for the last time."""
    peer = Peer(scene, region := scene.region()).holding("job")
    os.truncate(region, os.path.getsize(region) + (1 << 30))
    ending = peer.attempt("for _ in range(60): guard.write(0, b'x'), time.sleep(0.01)")
    promised(ending == "done", ending)


def test_first_starts_beside_a_read_lock_take_turns(scene):
    lock_as_reader(scene, region := scene.region("--stripes", 3))
    servers = [Server(scene, region, "--stripe", stripe) for stripe in range(3)]
    for server in servers:
        server.launch()
    eventually(lambda: all(server.url in server.said() or server.process.poll() for server in servers))
    for name in "abc":
        assert scene.grant(url_of(*servers), name) == (1, False)


def test_forced_init_spares_named_hosts(scene):
    """The machine that formats a file need be none of its hosts."""
    holder = Peer(scene, scene.region(*HOSTS), host="alpha").holding("orders")
    holder.process.pause()
    scene.region(*HOSTS, "--force")
    promised(within(PATIENCE / 3, holder.process.poll), "the old holder was not fenced")


@pytest.mark.parametrize("command", [("init", "--force", "--above", 9, "--size", "256M"),
                                     ("revoke", "-w", 1, "--of-host", "beta")], ids=["init", "revoke"])
def test_copy_fences_originals_host(scene, monkeypatch, command):
    """The process that the copy names has gone, and its host has others."""
    region = scene.region("--fabric", "direct", "--hosts", f"{socket.gethostname()},beta")
    worker = Peer(scene, region, host="beta").holding("orders")
    copy(region, twin := scene.folder / "copy")
    worker.process.end()
    monkeypatch.setenv("FABLOCK_FENCE_COMMAND", f"touch {scene.folder}/fenced")
    ending = scene.attempt(*command, twin)
    promised(not (scene.folder / "fenced").exists(), ending)


def test_failed_fence_revokes_leader(scene):
    """A pause shorter than the lease costs nothing, even while a fence of the peer's host is failing."""
    region = scene.region(*HOSTS)
    leader = Peer(scene, region, host="beta", lease=120).holding("leader")
    worker = Peer(scene, region, host="beta", lease=1).holding("orders")
    leader.process.pause()
    Peer(scene, region, host="alpha", lease=120, fence_command=f"touch {scene.folder}/tried; false")
    worker.process.end()
    assert within(PATIENCE, (scene.folder / "tried").exists)
    leader.process.resume()
    promised(not within(1, lambda: leader.attempt("guard.check()") != "done"), leader.value)


@needs_namespaces
def test_direct_admits_twin_containers(scene):
    """Two containers of one name could not fence each other, so they do not both get in, even in a race."""
    twins = [Peer(scene, inside=("unshare", "--pid", "--kill-child", "--mount-proc")) for _ in range(2)]
    for attempt in range(60):
        region = scene.region("--fabric", "direct", name=f"region{attempt}", size="16M", domains=4)
        scene.grant(region, "job")
        start = time.time() + 0.02
        for twin in twins:
            twin.begin(f"while time.time() < {start}: pass\ntable = fablock.Table({region!r})")
        promised(outcomes(twins).count("done") < 2, "both joined")
