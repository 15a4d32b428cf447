"""One stripe's server is down, cut off or far away, and the others are well."""
import json
import resource
import signal
import subprocess

import pytest

from known import known_bug, promised, promised_outcome
from links import Link, serve_stripes
from peers import STUCK, Peer
from scene import eventually
from servers import Server, url_of


def test_dead_holder_waits_for_stripe(scene):
    """A dead holder's domain on a healthy stripe is reclaimed while another stripe is out."""
    servers = serve_stripes(scene)
    survivor, holder = Peer(scene, url_of(*servers)), Peer(scene, url_of(*servers), lease=2)
    survivor.run("table.domains(['out', 'healthy'])")
    assert survivor.can_lock("healthy") and holder.can_lock("healthy")
    servers[1].process.end()
    holder.holding("healthy").process.end()
    promised_outcome(survivor.try_turn("healthy"), bug="Timeout")


@known_bug
def test_dead_holder_waits_for_stripe_zero(scene):
    """The same, while the stripe that is out is the first."""
    servers = serve_stripes(scene)
    survivor, holder = Peer(scene, url_of(*servers)), Peer(scene, url_of(*servers))
    survivor.run("healthy = table.domain('healthy'); healthy.lock().unlock()")
    holder.holding("healthy")
    servers[0].process.end()
    holder.process.end()
    promised_outcome(survivor.attempt("healthy.lock(3).unlock()"), bug="Timeout")


def test_loss_notice_misses_stripe(scene):
    """on_loss() fires when check() begins to fail, whichever stripe is cut off."""
    first, second = serve_stripes(scene)
    link = Link(scene, second)
    holder = Peer(scene, url_of(first, link), lease=2).holding("leader")
    holder.run("told = threading.Event(); guard.on_loss(lambda error: told.set()); guard.read(0, 1)")
    link.cut()
    eventually(lambda: holder.attempt("guard.check(), guard.read(0, 1)") == "Unavailable")
    promised(holder.run(f"told.wait({STUCK})"), "the holder was not told")


def test_dead_stripe_stops_others(scene):
    """A thread that has timed out on a silent stripe can still use the others."""
    servers = serve_stripes(scene)
    peer = Peer(scene, url_of(*servers))
    assert peer.can_lock("silent", None) and peer.can_lock("healthy", None)
    servers[1].process.pause()
    assert not peer.can_lock("silent", 0.2)
    promised(peer.can_lock("healthy", None), peer.value)


def test_dead_stripe_shuts_out_newcomers(scene):
    """A new process can use the stripes that are up."""
    servers = serve_stripes(scene, 3)
    scene.fablock("append", url_of(*servers), "healthy", stdin="a row")
    servers[2].process.end()
    ending = scene.attempt("run", url_of(*servers), "healthy", "--", "true")
    promised(ending == (0, ""), ending)


def test_first_revocation_in_outage_shuts_out_newcomers(scene):
    """The same, once the revocation of seat 0 has replaced the sign that the region is in use."""
    servers = serve_stripes(scene, peers=2)
    url = url_of(*servers)
    holder, survivor = sorted((Peer(scene, url), Peer(scene, url)), key=lambda peer: peer.seat)
    survivor.run("table.domains(['out', 'healthy', 'unused', 'rows'])")
    survivor.run("table.column('rows').append(b'a row')")
    assert holder.seat == 0 and survivor.can_lock("healthy") and holder.can_lock("healthy")
    servers[1].process.end()
    holder.holding("healthy").process.end()
    scene.spawn("revoke", "--grace", 0, "--wait", 600, url, 0)
    assert survivor.can_lock("healthy", None)
    ending = scene.attempt("cat", url, "rows")
    promised(ending == (0, "a row"), ending)


@pytest.mark.parametrize("file", ["region", "unused"])
def test_a_stripe_that_was_out_at_the_opening_is_checked_before_its_first_use(scene, file):
    region = scene.region("--stripes", 2)
    subprocess.run(["cp", "--sparse=always", region, scene.folder / "unused"], check=True)
    first, second = (Server(scene, region, "--stripe", stripe).start() for stripe in range(2))
    scene.fablock("append", url_of(first, second), "far", stdin="a row")
    second.process.end(signal.SIGTERM)
    link = Link(scene, Server(scene, scene.folder / file, "--stripe", 1).start())
    link.cut()
    newcomer = Peer(scene, url_of(first, link))
    newcomer.begin("table.column('far').append(b'new') and len(table.column('far').read())")
    link.mend()
    if file == "region":
        assert (newcomer.outcome(), newcomer.value) == ("done", 2)
    else:
        assert newcomer.outcome() != "done" and "never used" in newcomer.value
        assert "never used" in scene.attempt("cat", url_of(first, link), "far")[1]


def test_far_stripe_backup_names_free_domains(scene):
    """A backup names only domains that somebody holds, however far their stripe is."""
    near, far = serve_stripes(scene, domains=4, peers=4, size="64M", dead_after_ms=10_000)
    for name in "abc":
        scene.fablock("append", url_of(near, far), name, stdin="row\n")
    url = url_of(near, Link(scene, far, round_trip=0.3))
    held = json.loads(scene.fablock("backup", "--json", url, scene.folder / "copy"))["held"]
    promised(held == [], f"it names {held}")


def test_failed_stripe_stops_the_others(scene):
    """A stripe whose disk has refused a write is out like any other, and a restart brings it back."""
    servers = serve_stripes(scene)
    url = url_of(*servers)
    writer, leader = Peer(scene, url, lease=60), Peer(scene, url, lease=60)
    writer.run("table.domains(['one', 'zero', 'three', 'leader']); one = table.column('one')")
    leader.run("table.column('one').append(b'earlier')")
    leader.holding("leader")
    resource.prlimit(servers[1].process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    writer.run("waiting = one.submit(b'later')")
    eventually(lambda: writer.attempt("one.bounds(timeout=0.2)") != "done" and "restarted" in writer.value)

    outcomes = {"the leader's guard": leader.attempt("guard.check()"),
                "an append": writer.attempt("table.column('zero').append(b'row')"),
                "a newcomer": Peer(scene).attempt(f"fablock.Table({url!r}).column('zero').append(b'row')"),
                "cat": scene.attempt("cat", url, "zero")[0] or "done"}
    promised(set(outcomes.values()) == {"done"}, outcomes)
    servers[1].process.end()
    servers[1].start()
    writer.run("waiting.wait()")
    leader.run("guard.check()")
    assert scene.fablock("cat", url, "one") == "earlierlater"
