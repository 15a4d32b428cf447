"""On `direct`, a peer that locks a dead steward's column must not keep the office while it is paused."""
import time

import pytest

from known import promised
from peers import STUCK, Peer
from scene import eventually, within


def kill_a_steward_on_memory(scene, region, holder, names):
    """The holder delays two senders until one of them becomes the steward of all those columns."""
    def has_every_column():
        return scene.status(region)["offices"][0]["columns"] == len(names)

    senders = [Peer(scene, region) for _ in range(2)]
    for sender in senders:
        sender.run(f"columns = [*map(table.column, {names})]")
    for sender in senders:
        sender.begin("while True: [column.submit(b'row') for column in columns], time.sleep(0.002)")
    holder.run(f"""
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            guards = table.lock_all({names})
            time.sleep(0.004), [guard.unlock() for guard in guards]
    """)
    served = within(STUCK, has_every_column)
    for sender in senders:
        sender.process.kill()
    if not served:
        pytest.skip("needs a processor that has time to spare")
    eventually(lambda: scene.status(region)["offices"][0]["state"] == "free")


def test_paused_stand_in_stops_other_columns_on_direct(scene):
    region = scene.region("--fabric", "direct", domains=256, size="1G", peers=7)
    other, victim = Peer(scene, region), Peer(scene, region, lease=600)
    names = [f"c{number}" for number in range(200)]
    victim.run(f"domains = table.domains({names[100:]})")
    kill_a_steward_on_memory(scene, region, other, names)
    for turn, name in enumerate(names[:100]):
        if turn % 10 == 9:  # Each pause may cost the peer one of its 15 repair lives.
            victim.run("del domains; table.close()")  # Its domains would keep its seat.
            victim = Peer(scene, region, lease=600)
            victim.run(f"domains = table.domains({names[100:]})")
        victim.begin(f"print(flush=True); domains[{turn}].lock().unlock()").process.expect("")
        time.sleep(turn % 20 * 20e-6)
        victim.process.pause()
        if not other.can_lock(name):
            stand_in = scene.status(region)["offices"][0]["holder"]
            promised(not stand_in or stand_in["pid"] != victim.process.pid, other.value)
            return
        victim.process.resume()
        assert victim.outcome() == "done"
