"""One stripe is out, or out of one peer's reach, and the others should go on."""
import os
import signal
import subprocess
import time

import pytest

from known import promised
from links import Link, serve_stripes
from peers import Peer
from scene import PATIENCE, within
from servers import Server, url_of

WAIT = PATIENCE / 2  # Each of these bugs lasted for as long as its outage.


@pytest.mark.parametrize("call, theirs", [
    ("table.lock('mine')", f"table.domain('theirs', 4096, {WAIT})"),
    ("fablock.append_all([near, far], [b'a', b'b'])", f"table.lock('near', {WAIT})"),
], ids=["creation", "append_all"])
def test_cut_off_call_keeps_healthy_lock(scene, call, theirs):
    """The others, who reach every stripe, get the catalogue or the column that the call has locked."""
    first, second = serve_stripes(scene, dead_after_ms=1000)
    link = Link(scene, second)
    other = Peer(scene, url_of(first, second))
    other.run("table.domains(['spare', 'near', 'far', 'last'])")
    stranded = Peer(scene, url_of(first, link))
    stranded.run("near, far = table.column('near'), table.column('far'); near.append(b'a'); far.append(b'b')")
    time.sleep(1.5)  # It is idle by then.
    link.cut()
    stranded.begin(call)
    time.sleep(0.5)
    promised(other.attempt(theirs) == "done", other.value)


def test_cut_off_unlock_keeps_domain(scene):
    """Its domain there is freed, also if it tries to unlock it."""
    first, second = serve_stripes(scene, dead_after_ms=1000)
    link = Link(scene, second)
    other = Peer(scene, url_of(first, second))
    other.run("table.domains(['far', 'leader'])")
    holder = Peer(scene, url_of(first, link)).holding("leader")
    holder.run("far = table.lock('far'); far.write(0, b'x')")
    link.cut()
    assert holder.attempt("far.unlock()") in ("Unavailable", "Revoked")
    promised(other.can_lock("far", WAIT), other.value)


def test_unlock_on_dead_stripe_stops_others(scene):
    """A thread that only gave up a lock on a silent stripe can still use the others."""
    servers = serve_stripes(scene)
    peer = Peer(scene, url_of(*servers))
    peer.run("table.domains(['far', 'leader', 'spare', 'near'])")
    assert peer.can_lock("near")
    peer.holding("leader").run("far = table.lock('far'); far.read(0, 1)")
    servers[1].process.pause()
    peer.attempt("far.unlock()")
    wrote, locked = peer.attempt("guard.write(0, b'x')"), peer.can_lock("near", WAIT)
    promised(wrote == "done" and locked, f"write: {wrote}, lock: {locked}: {peer.value}")


def test_newcomer_keeps_stripes_refusal(scene):
    """It works once the stripe is served, even if the server's first start refused everyone."""
    first, second = serve_stripes(scene)
    url = url_of(first, second)
    for name in "far", "near":
        scene.fablock("append", url, name, stdin="a row")
    second.process.end(signal.SIGTERM)
    peer = Peer(scene, url)
    assert peer.can_lock("near")
    os.unlink(f"{second.path}.fablock-mark.stripe1")
    assert "--moved" in second.start().said()
    time.sleep(1)  # The peer makes no call meanwhile.
    second.process.end(signal.SIGTERM)
    second.start("--moved")
    assert Peer(scene, url).can_lock("far")
    far, near = (within(WAIT, lambda: peer.can_lock(name, 1)) for name in ("far", "near"))
    promised(far and near, f"far: {far}, near: {near}: {peer.value}")


def test_unused_file_makes_peer_close_right_one(scene):
    """What a peer heard from a file that it refused is no evidence against the right one."""
    region, unused = scene.region("--stripes", 2), scene.folder / "unused"
    subprocess.run(["cp", "--sparse=always", region, unused], check=True)
    first, second = (Server(scene, region, "--stripe", stripe).start() for stripe in range(2))
    url = url_of(first, second)
    scene.fablock("append", url, "far", stdin="a row")
    second.process.end(signal.SIGTERM)
    peer = Peer(scene, url)
    second.path = unused
    second.start()
    assert within(WAIT, lambda: not peer.can_lock("far", 1) and "never used" in peer.value)
    second.process.end(signal.SIGTERM)
    second.path = region
    second.start()
    promised(within(WAIT, lambda: peer.can_lock("far", 1)), peer.value)
    scene.fablock("append", url, "far", stdin="another")
