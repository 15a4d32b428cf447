"""A pause or an outage that is shorter than the lease costs a peer none of its locks."""
import random
import time
from concurrent.futures import ThreadPoolExecutor

from known import known_bug, promised
from peers import Peer
from scene import eventually


def keeps_its_guard(peer):
    """Once its server answers again."""
    def answer():
        outcome = peer.attempt("guard.check(), guard.read(0, 1)")
        return outcome != "Unavailable" and outcome
    return eventually(answer) == "done"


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
