"""A full disk stops no truncation, though a growth has left pages that were never used."""
import pytest

from known import needs_namespaces, promised
from peers import Peer
from scene import eventually
from volumes import fill, small_disk


@needs_namespaces
@pytest.mark.parametrize("fabric", ["shim", "direct"])
def test_grown_dataset_cannot_drop_on_full_disk(scene, fabric):
    disk = small_disk(scene, "32M")
    region = scene.region("--fabric", fabric, name="disk/region", domains=16, peers=4, size="1G")
    writer = Peer(scene, region)
    writer.run("events = table.dataset('events', {'body': 'binary'}, 1 << 20)")
    writer.run("for _ in range(600): events.append((bytes(1000),))")
    writer.run("events.drop_before(550)")
    scene.fablock("grow", region, "events", "4M")
    writer.run("for _ in range(20): events.append((bytes(1000),))")
    fill(disk)
    outcomes = [writer.attempt("events.drop_before(620)") for _ in range(3)]
    left = writer.run("len(events.snapshot())")
    promised(outcomes == ["done"] * 3, f"the drops gave {outcomes}, and {left} rows are left")


@needs_namespaces
def test_grown_column_cannot_truncate_on_full_disk(scene):
    """A waiter makes the first truncation put off its erasing, so the second one erases the whole ring."""
    disk = small_disk(scene, "32M")
    region = scene.region(name="disk/region", domains=16, peers=4, size="1G")
    writer, waiter = Peer(scene, region), Peer(scene, region)
    writer.run("events = fablock.Column(table.domain('events', 256 << 10))")
    writer.run("""
        for number in range(600):
            events.append(bytes(1000))
            if number % 100 == 49:
                fablock.truncate_all([events])
    """)
    scene.fablock("grow", region, "events", "4M")
    writer.run("receipts = [events.append(bytes(1000)) for _ in range(100)]")
    writer.holding("events")
    waiter.begin("table.lock('events').unlock()")
    eventually(lambda: scene.domain(region, "events")["waiters"])
    fill(disk)
    writer.run("guard.truncate(receipts[50].position)")
    promised(writer.attempt("guard.truncate()") == "done", writer.value)
