"""A peer with a lease of 10 s is briefly late at each of many deaths of others, and keeps its lock."""
import time

from known import promised
from links import Link
from peers import Peer
from servers import Server


def serve(scene):
    return Server(scene, scene.region(domains=2048, dead_after_ms=10_000), "--memory").start()


def outlives_deaths(scene, url, healthy, stall, go_on):
    other = Peer(scene, url, host="there")
    for _ in range(30):
        victim = Peer(scene, url, host="there")
        stall()
        time.sleep(0.12)
        victim.process.end()
        time.sleep(0.1)
        go_on()
    for death in range(16):
        victim = Peer(scene, url, host="here")
        victim.run("guards = table.lock_all([f'work{number}' for number in range(1500)])")
        other.process.pause()  # So that the healthy peer begins the repairs.
        victim.process.end()
        time.sleep(0.005 * (1 + death % 8))
        stall()
        other.process.resume()
        time.sleep(0.3)
        go_on()
        time.sleep(0.15)
        promised(healthy.attempt("guard.check()") != "Revoked", healthy.value)


def test_repair_lives_run_out(scene):
    """The peer is paused."""
    url = serve(scene).url
    healthy = Peer(scene, url, host="here").holding("own")
    outlives_deaths(scene, url, healthy, healthy.process.pause, healthy.process.resume)


def test_healthy_peer_revoked(scene):
    """The peer runs all along, but its requests are held up, as at an overloaded server."""
    server = serve(scene)
    link = Link(scene, server)
    healthy = Peer(scene, link.url, host="here").holding("own")
    outlives_deaths(scene, server.url, healthy, link.cut, link.mend)
