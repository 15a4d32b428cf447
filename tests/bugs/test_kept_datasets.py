"""What a dataset's limit drops, and what it must not."""
import fablock
import pytest
from fablock.errors import ColumnFull, InvalidArgument

from files import find_all
from known import promised

TEXTS = {"text": "string"}


def append_batch(dataset, rows, size=20):
    dataset.submit_many([("x" * size,)] * rows).wait()


@pytest.mark.parametrize("cause", ["too-large", "held"])
def test_refused_batch_drops_kept_rows(scene, cause):
    with fablock.Table(scene.region()) as table:
        events = table.dataset("events", TEXTS, 2 << 20)
        events.keep(bytes=2 << 20)
        for _ in range(25):
            append_batch(events, 5000)
        for _ in range(90):
            events.append(("x" * 950,))
        before = events.bounds()
        if cause == "held":
            held = events.snapshot(start=before[0] + 15_000, hold=600)
            with held, pytest.raises(ColumnFull, match="holds a snapshot"):
                append_batch(events, 40_000)
        else:
            with pytest.raises(InvalidArgument, match="even when it is empty"):
                append_batch(events, 200_000)
        promised(events.bounds() == before, f"the bounds went from {before} to {events.bounds()}")


@pytest.mark.parametrize("limit", [256 << 10, 4 << 20], ids=["below-the-domain", "the-whole-domain"])
@pytest.mark.parametrize("secrets", [3, 1000])
def test_retention_leaves_dropped_rows_in_the_log(scene, limit, secrets):
    region = scene.region()
    with fablock.Table(region) as table:
        events = table.dataset("events", TEXTS, 4 << 20)
        events.keep(bytes=limit)
        for _ in range(secrets):
            events.append(("card-number",))
        assert find_all(region, b"card-number")
        while events.bounds()[0] < secrets:
            append_batch(events, 5000, 100)
        left = find_all(region, b"card-number")
    promised(not left, f"{len(left)} dropped rows are still in the file")
