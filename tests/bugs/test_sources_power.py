"""A source's offset after a loss of power, on a real disk."""
import mmap

import fablock

from known import promised
from volumes import Volume, needs_volumes

pytestmark = needs_volumes

WORKER = """
    table = fablock.Table(sys.argv[1])
    column, dataset = table.column("column"), table.dataset("dataset", {"id": "int64"})

    def send():
        rows, typed = column.source("kafka/7"), dataset.source("kafka/7")
        for offset in range(1, 101):
            rows.append(b"row", offset)
            typed.append((offset,), offset)

    for line in sys.stdin:
        exec(line)
        print("done")
"""


def offsets_after_power_loss(scene, on_disk, afterwards, rows_reach_the_disk=True):
    """The kernel has written back the rows and the locks of what came afterwards, but not the annexes."""
    volume = Volume(scene)
    region = scene.region(name="volume/region", peers=4, domains=4, size="32M")
    worker = scene.python(WORKER, region)
    worker.say(on_disk)
    worker.expect("done")
    volume.write_back()
    worker.say(afterwards)
    worker.expect("done")
    worker.pause()
    if rows_reach_the_disk:
        with open(region, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
            mapped.flush(0, 24 << 20)
    volume.drop_out()
    worker.end()
    volume.remount()
    scene.fablock("restore", "--accept-loss", region)
    with fablock.Table(region) as table:
        return [table.column("column").sources(), table.dataset("dataset").sources()]


def test_power_loss_rewinds_offset_of_dropped_rows(scene):
    offsets = offsets_after_power_loss(scene, "send()", "column.truncate(); dataset.drop_before(100)")
    promised(offsets == [{"kafka/7": 100}] * 2, f"100 rows were on disk, and the offsets are {offsets}")


def test_restore_restarts_source_beside_its_rows(scene):
    offsets = offsets_after_power_loss(scene, "pass", "send()")
    promised(offsets == [{"kafka/7": 100}] * 2, f"100 rows are left, and the offsets are {offsets}")


def test_power_loss_rewinds_first_dropped_offset(scene):
    work = "send(); column.truncate(); dataset.drop_before(100)"
    offsets = offsets_after_power_loss(scene, "column.source('kafka/7')", work, rows_reach_the_disk=False)
    promised(offsets[0] == {"kafka/7": 100}, f"100 rows were dropped, and the offsets are {offsets}")
    scene.fablock("restore", region := scene.folder / "volume/region")
    with fablock.Table(region) as table:
        assert table.column("column").sources() == offsets[0]
