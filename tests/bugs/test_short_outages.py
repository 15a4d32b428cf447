"""A pause or an outage that is shorter than the lease costs a peer none of its locks."""
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from known import known_bug, promised
from links import Link
from peers import Peer, outcomes
from scene import eventually
from servers import Server


def keeps_its_guard(peer):
    """Once its server answers again."""
    def answer():
        outcome = peer.attempt("guard.check(), guard.read(0, 1)")
        return outcome != "Unavailable" and outcome
    return eventually(answer) == "done"


@known_bug(steady=False)
def test_pause_within_lease_costs_the_lock(scene):
    """The peers are paused, and their server is not."""
    server = Server(scene, scene.region(), "--memory").start()
    leaders = [Peer(scene, server.url).holding(f"leader{number}") for number in range(6)]
    for leader in leaders:
        leader.begin("for _ in range(5000): guard.write_all([(0, b'from'), (64, b'to')])")
        time.sleep(0.03)
        leader.process.pause()
    time.sleep(3)
    for leader in leaders:
        leader.process.resume()
    promised(set(ends := outcomes(leaders)) == {"done"}, ends)


@known_bug(steady=False)
def test_long_write_revoked_by_short_pause(scene):
    """The server pauses for 0.4 s, when a large write has been under way for over 2 s."""
    server = Server(scene, scene.region(), "--memory").start()
    writer = Peer(scene, Link(scene, server, bytes_a_second=20e6).url)
    writer.run("data = b'x' * (96 << 20); guard = table.domain('large', len(data)).lock()")
    writer.begin("guard.write(0, data)")
    time.sleep(2.5)
    server.process.pause()
    time.sleep(0.4)
    server.process.resume()
    promised(writer.outcome() == "done" and keeps_its_guard(writer), writer.value)


@known_bug(steady=False)
def test_timed_out_reads_cost_the_locks(scene):
    """Peeks time out while the server restarts, and then another domain is unlocked."""
    server = Server(scene, scene.region()).start()
    peer = Peer(scene, server.url).holding("leader")
    peer.run("job = table.lock('job'); job.write(0, b'done'); words = table.domain('words', 1 << 20)")
    peer.run("words.peek([(0, 8)])")
    server.process.end(signal.SIGTERM)
    for _ in range(24):
        assert peer.attempt("words.peek([(0, 1 << 20)], 0.1)") != "done"
    peer.attempt("job.unlock()")
    server.start()
    promised(keeps_its_guard(peer), peer.value)


@known_bug(steady=False)
def test_unlock_after_tied_commit_ends_life(scene):
    """The tied commit has its receipt, so nothing is in doubt when the server restarts."""
    server = Server(scene, scene.region()).start()
    peer = Peer(scene, server.url).holding("other")
    peer.run("lead = table.lock('leader')")
    peer.run("fablock.append_all([table.column('keys'), table.column('values')], [b'k', b'v'], under=lead)")
    server.process.end(signal.SIGTERM)
    peer.begin("lead.unlock()")
    time.sleep(3)
    server.start()
    promised(peer.outcome() in ("done", "Unavailable") and keeps_its_guard(peer), peer.value)


@known_bug(steady=False)
def test_pause_within_lease_revokes(scene):
    """The pause is 50 ms shorter than the lease."""
    lease, holders = 2, []
    for number in range(6):
        region = scene.region(name=f"region{number}", dead_after_ms=500)
        Peer(scene, region, lease=1.5)
        holders.append(Peer(scene, region, lease=lease).holding("job"))

    def pause(holder):
        time.sleep(random.uniform(0.3, 0.5))
        began = time.monotonic()
        holder.process.pause()
        time.sleep(began + lease - 0.05 - time.monotonic())
        holder.process.resume()
        length = time.monotonic() - began
        assert length < lease - 0.02, "the machine is too busy to time a pause"
        time.sleep(0.1)
        promised(keeps_its_guard(holder), f"it was revoked after a pause of {length:.3f} s")

    for _ in range(6):
        with ThreadPoolExecutor(len(holders)) as threads:
            list(threads.map(pause, holders))
