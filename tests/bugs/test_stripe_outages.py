"""One stripe's server is down, cut off or far away, and the others are well."""
import time

from known import known_bug, promised
from links import REVOKE, Link, serve_stripes
from peers import STUCK, Peer
from scene import eventually
from servers import url_of

FAR = 0.3  # Seconds for a round trip.


@known_bug(steady=False)
def test_abandoned_revoke_strands_domain(scene):
    """Once one stripe has revoked a holder, its domains are reclaimed, even if the revoker goes away."""
    first, second = serve_stripes(scene)
    leader = Peer(scene, url_of(first, second)).holding("leader")
    standby = Peer(scene, url_of(first, second))
    link = Link(scene, first)
    link.on_request = lambda _, data: data.startswith(REVOKE) and link.cut()
    revoker = scene.spawn("revoke", url_of(link, second), leader.seat)
    eventually(lambda: link.is_cut)
    time.sleep(1)
    revoker.end()
    promised(standby.can_lock("leader") or leader.attempt("guard.write(0, b'x'), guard.read(0, 1)") == "done",
             "a leader that cannot write keeps the domain")


@known_bug(steady=False)
def test_dead_holder_waits_for_stripe(scene):
    """A dead holder's domain on a healthy stripe is reclaimed while another stripe is out."""
    servers = serve_stripes(scene)
    survivor, holder = Peer(scene, url_of(*servers)), Peer(scene, url_of(*servers), lease=2)
    survivor.run("table.domains(['out', 'healthy'])")
    assert survivor.can_lock("healthy") and holder.can_lock("healthy")
    servers[1].process.end()
    holder.holding("healthy").process.end()
    promised(survivor.can_lock("healthy"), survivor.value)


@known_bug(steady=False)
def test_loss_notice_misses_stripe(scene):
    """on_loss() fires when check() begins to fail, whichever stripe is cut off."""
    first, second = serve_stripes(scene)
    link = Link(scene, second)
    holder = Peer(scene, url_of(first, link), lease=2).holding("leader")
    holder.run("told = threading.Event(); guard.on_loss(lambda error: told.set()); guard.read(0, 1)")
    link.cut()
    eventually(lambda: holder.attempt("guard.check(), guard.read(0, 1)") == "Unavailable")
    promised(holder.run(f"told.wait({STUCK})"), "the holder was not told")


@known_bug(steady=False)
def test_dead_stripe_stops_others(scene):
    """A thread that has timed out on a silent stripe can still use the others."""
    servers = serve_stripes(scene)
    peer = Peer(scene, url_of(*servers))
    assert peer.can_lock("silent") and peer.can_lock("healthy")
    servers[1].process.pause()
    assert not peer.can_lock("silent", 0.2)
    promised(peer.can_lock("healthy"), peer.value)


@known_bug
def test_dead_stripe_shuts_out_newcomers(scene):
    """A new process can use the stripes that are up."""
    servers = serve_stripes(scene, 3)
    scene.fablock("append", url_of(*servers), "healthy", stdin="a row")
    servers[2].process.end()
    ending = scene.attempt("run", "-w", STUCK, url_of(*servers), "healthy", "--", "true")
    promised(ending == (0, ""), ending)


@known_bug(steady=False)
def test_slow_stripe_keeps_timed_out_lock(scene):
    """After lock_all() has timed out, nothing is held."""
    first, second = serve_stripes(scene)
    link = Link(scene, second)
    other, worker = Peer(scene, url_of(first, second)), Peer(scene, url_of(first, link))
    assert worker.can_lock("far") and worker.can_lock("near")
    other.holding("near")
    link.round_trip = FAR
    assert worker.attempt("table.lock_all(['far', 'near'], 3)") == "Timeout"
    promised(other.can_lock("far"), other.value)


@known_bug(steady=False)
def test_slow_stripe_hangs_tied_unlock(scene):
    """An unlock does not wait for a tied call that has its receipt."""
    first, second = serve_stripes(scene)
    link = Link(scene, second)
    leader = Peer(scene, url_of(first, link))
    leader.run("keys, guard, values = table.column('keys'), table.lock('near'), table.column('values')")
    leader.run("fablock.append_all([keys, values], [b'k', b'v'], under=guard)")
    link.round_trip = FAR
    promised((outcome := leader.attempt("guard.unlock()", STUCK)) == "done", outcome)
