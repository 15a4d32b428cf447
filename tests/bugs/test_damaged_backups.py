"""A backup of a region with one flipped bit in a lock's record."""
from files import copy, flip
from known import promised
from peers import Peer, kill_among_transactions
from records import record_of


def test_damaged_record_halves_transaction_in_backup(scene):
    """A writer is killed among its commits to two domains, and a bit of the second's record then flips."""
    def region_named(name):
        return scene.region(name=name, domains=4, size="4M", dead_after_ms=1000)

    def restored(path):
        said = scene.fablock("restore", path)
        reader = Peer(scene, path)
        counts = reader.run("[table.lock(name).read(0, 8).hex() for name in ('first', 'second')]")
        reader.process.end()
        return counts[0] == counts[1], counts, said

    twin = region_named("twin")
    finder = Peer(scene, twin)
    finder.run("table.lock('first').unlock()")
    record = record_of(twin, finder.holding("second"))
    for number in range(20):
        region = region_named(f"region{number}")
        writer = Peer(scene, region, lease=600)
        kill_among_transactions(writer, "first", "second", after=0.002 + number / 10_000)
        flip(region, record + 1, 3)
        copy(region, original := region + ".original")
        assert restored(original)[0]
        status, said = scene.attempt("backup", region, backup := region + ".backup")
        assert status == 0, said
        whole, *shown = restored(backup)
        promised(whole, f"the backup has half of a transaction: {shown}")
