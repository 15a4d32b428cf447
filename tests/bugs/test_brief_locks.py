"""Programs that each wait a moment for a dead leader's lock, and then exit."""
import time

from known import promised
from peers import Peer
from servers import Server, url_of
from test_late_stewards import busy_sender


def test_brief_locks_never_reclaim_dead_leader(scene):
    def brief_program():
        time.sleep(0.3)
        program = Peer(scene, url)
        outcome = program.try_turn("leader", 0.02)
        program.run("table.close()")
        return outcome

    region = scene.region("--stripes", 2, domains=128, peers=16)
    url = url_of(*(Server(scene, region, "--stripe", stripe, "--memory").start() for stripe in range(2)))
    busy_sender(scene, url, 64, before="guard = table.lock('leader')").process.end()
    seen = {brief_program() for _ in range(6)}
    Peer(scene, url).holding("leader")
    promised(seen != {"Timeout"}, "none of them got the lock")
