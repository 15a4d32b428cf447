"""Rows that a full disk refuses make retention drop nothing."""
import fablock
import pytest
from fablock.errors import NoSpace

from known import needs_namespaces, promised
from volumes import fill, small_disk

pytestmark = needs_namespaces
ROW = b"x" * (64 << 10)


@pytest.mark.parametrize("way", ["submission", "guard", "two-columns", "dataset"])
def test_full_disks_refusal_drops_kept_rows(scene, way):
    disk = small_disk(scene, "40M")
    with fablock.Table(scene.region(name="disk/region", domains=4, size="1G")) as table:
        events, other = table.column("events", 64 << 20), table.column("other", 64 << 20)
        typed = table.dataset("typed", {"row": "binary"}, 64 << 20)
        for kept, row in (events, ROW), (typed, (ROW * 5,)):
            kept.keep(bytes=2 << 20)
            for _ in range(31):
                kept.append(row)
        other.append(b"first")
        before = events.bounds(), typed.bounds()
        (disk / "spare").write_bytes(ROW * 4)
        ballast = fill(disk)
        (disk / "spare").unlink()
        with pytest.raises(NoSpace):
            if way == "submission":
                events.submit_many([ROW] * 48).wait()
            elif way == "guard":
                with events.domain.lock() as guard:
                    guard.append(ROW * 48)
            elif way == "two-columns":
                fablock.append_all([events, other], [ROW, ROW * 48])
            else:
                typed.append((ROW * 96,))
        ballast.unlink()
        promised((events.bounds(), typed.bounds()) == before, "rows were dropped")
