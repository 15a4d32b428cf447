"""Any read of a cold file leaves it cached in large folios. No store may allocate a whole one."""
import os

import pytest

from files import stretches
from peers import Peer
from volumes import Volume, fill, needs_volumes

pytestmark = [needs_volumes, pytest.mark.parametrize("fabric", ["shim", "direct"])]
COLUMNS = "first", "second"
MARGIN, STEP = 4 << 20, 128 << 10


def region_read_cold(scene, fabric):
    disk = Volume(scene).folder
    region = scene.region("--fabric", fabric, name="volume/region", size="4G")
    for name in COLUMNS:
        scene.fablock("append", "--lines", region, name, stdin=("x" * 99_999 + "\n") * 90)
    with open(region, "rb", buffering=0) as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        for begin, end in stretches(file):
            for offset in range(max(0, begin - MARGIN), end + MARGIN, STEP):
                os.pread(file.fileno(), STEP, offset)
    return disk, region


def test_rows_take_only_their_own_pages(scene, fabric):
    """A reader that stays has mapped the last pages before the writer comes."""
    _, region = region_read_cold(scene, fabric)
    before = os.stat(region).st_blocks
    reader = Peer(scene, region)
    for name in COLUMNS:
        reader.run(f"table.column({name!r}).read()")
        scene.fablock("append", region, name, stdin="row")
    assert (os.stat(region).st_blocks - before) * 512 < 200 << 10


def test_read_ahead_blocks_full_disks_truncation(scene, fabric):
    disk, region = region_read_cold(scene, fabric)
    fill(disk)
    scene.fablock("truncate", region, COLUMNS[0])
    fill(disk)
    scene.fablock("rm", region, COLUMNS[1])
