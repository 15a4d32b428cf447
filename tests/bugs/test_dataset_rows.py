"""A dataset's row numbers, and its space."""
import contextlib
import os
import shutil

import fablock
import pytest
from fablock.errors import ColumnFull, InvalidArgument, Truncated

from known import needs_namespaces, needs_root, promised
from scene import PATIENCE, eventually, within
from servers import Server
from volumes import small_disk

NUMBERS = {"n": "int64"}


def ingest(region, values):
    with fablock.Table(region) as table:
        events = table.dataset("events", NUMBERS)
        for value in values:
            events.append((value,))
        return events.bounds()[1]


def page(region, start, stop=None):
    """Its count of rows and its stop, or None if the reader is told that it has missed some."""
    try:
        snapshot = fablock.DatasetReader(region, "events").snapshot(start=start, stop=stop)
    except Truncated:
        return None
    return len(snapshot), snapshot.stop


@pytest.mark.parametrize("batches", [0, 8], ids=["fewer-rows-than-lines", "more-rows-than-lines"])
def test_remade_dataset_skips_rows(scene, batches):
    region = scene.region()
    ingest(region, range(20))
    with fablock.Table(region) as table:
        events = table.dataset("events")
        for _ in range(batches):
            events.append(events.snapshot())
        cursor = events.snapshot().stop
        table.remove("events")
    ingest(region, range(30))
    with fablock.Table(region) as table:
        events = table.dataset("events")
        first = events.bounds()[0]
    promised(first >= cursor, f"rows are numbered from {first} again, below {cursor}")
    assert page(region, cursor - 1) is None
    assert page(region, 0) == (30, first + 30)


def test_row_zero_stands_for_the_first_until_that_is_dropped(scene):
    region = scene.region()
    ingest(region, range(3))
    with fablock.Table(region) as table:
        table.remove("events")
        events = table.dataset("events", NUMBERS)
        with pytest.raises(fablock.Timeout):
            events.wait(0, timeout=0.01)
        events.append((1,))
        events.wait(0)
        events.drop_before(events.snapshot(start=0).stop)
    assert page(region, 0) is None


def test_remade_dataset_reuses_row_numbers(scene):
    region, backup = scene.region(), scene.folder / "backup"
    scene.fablock("append", region, "other", stdin="a row\n")
    scene.fablock("backup", region, backup)
    cursor = ingest(region, range(10))
    scene.fablock("restore", backup)
    os.rename(backup, region)
    ingest(region, range(15))
    promised(page(region, cursor) is None, "a lost row's number names a new row")
    assert page(region, 0)[0] == 15


@pytest.mark.parametrize("packed", [False, True], ids=["loose", "packed"])
def test_next_snapshot_claims_lost_rows(scene, packed):
    region = scene.region()
    ingest(region, range(15))
    scene.fablock("restore", region)
    end = ingest(region, range(15))
    if packed:
        with fablock.Table(region) as table:
            table.dataset("events").drop_before(1)
    at, seen = 1, 0
    while at < end:
        found = page(region, at, at + 10)
        promised(found, f"the page from {at} is called lost")
        seen, at = seen + found[0], found[1]
    assert seen == 29
    assert page(region, 16) is None


def test_idle_dataset_cursor_called_lost(scene):
    region = scene.region()
    cursor = ingest(region, range(3))
    scene.fablock("restore", region)
    _, cursor = page(region, cursor)
    scene.fablock("restore", region)
    end = ingest(region, range(5))
    promised(page(region, cursor) == (5, end), "an idle reader's cursor is called lost")


def go_back(scene, region, backup):
    scene.fablock("restore", scene.folder / backup)
    os.rename(scene.folder / backup, region)


@pytest.mark.parametrize("packed", [False, True], ids=["loose", "packed"])
def test_dataset_reader_at_gap_skips_rows(scene, packed):
    region, rows = scene.region(), 5000 if packed else 1
    ingest(region, range(rows))
    scene.fablock("backup", region, scene.folder / "monday")
    ingest(region, range(5))
    scene.fablock("backup", region, scene.folder / "tuesday")
    go_back(scene, region, "monday")
    count, cursor = page(region, 0)
    assert count == rows and page(region, cursor) == (0, cursor)
    promised(fablock.DatasetReader(region, "events").bounds() == (0, cursor), "the bounds end past the gap")
    with pytest.raises(TimeoutError):
        fablock.DatasetReader(region, "events").wait(cursor, timeout=0)
    go_back(scene, region, "tuesday")
    fablock.DatasetReader(region, "events").wait(cursor, timeout=0)
    count, cursor = page(region, cursor)
    promised(count == 5, f"{count} of 5 unread rows came")
    end = ingest(region, range(2))
    fablock.DatasetReader(region, "events").wait(cursor, timeout=0)
    assert page(region, cursor) == (2, end)


def restored_without_one_of_three_appends(scene, lost):
    region, rows = scene.region(size="16M", domains=4), [bytes([letter]) * 100_000 for letter in b"ABC"]
    with fablock.Table(region) as table:
        for row in rows:
            table.dataset("events", {"v": "binary"}, 1 << 20).append((row,))
    with open(region, "r+b") as file:
        file.seek(file.read().index(rows[lost][:1000]))
        file.write(b"!")
    scene.fablock("restore", "--accept-loss", region)
    return region


@pytest.mark.parametrize("lost", [0, 1])
def test_dataset_reader_skips_lost_append(scene, lost):
    region = restored_without_one_of_three_appends(scene, lost)
    promised(page(region, lost) is None, "the reader passed over a lost row")
    assert page(region, lost + 1) == (2 - lost, 3) and page(region, None) == (2, 3)


@pytest.mark.parametrize("later_restores", [0, 2])
def test_dataset_reader_skips_lost_last_append(scene, later_restores):
    region = restored_without_one_of_three_appends(scene, 2)
    for _ in range(later_restores):
        scene.fablock("restore", region)
    promised(page(region, 2) is None, "the reader was not told of the lost row")
    _, end = fablock.DatasetReader(region, "events").bounds()
    assert page(region, None) == (2, 2) and page(region, end) == (0, end)
    with fablock.Table(region) as table:
        table.dataset("events").append((b"D",))
    assert page(region, 2) is None and page(region, end) == (1, end + 1)
    scene.fablock("check", region)


def test_emptied_column_says_out_of_range(scene):
    region = scene.region()
    with fablock.Table(region) as table:
        column = table.column("rows")
        with pytest.raises(fablock.errors.OutOfRange):
            column.read(1)
        scene.fablock("backup", region, scene.folder / "backup")
        column.append(b"row")
        position = column.read().next
    del column
    go_back(scene, region, "backup")
    with pytest.raises(Truncated, match="lost in a restore"):
        fablock.ColumnReader(region, "rows").read(position)
    with pytest.raises(fablock.errors.OutOfRange):
        fablock.ColumnReader(region, "rows").read(2**45)


def test_failed_drop_drops_rows(scene):
    with fablock.Table(scene.region()) as table:
        events = table.dataset("events", {"n": "int64", "vector": "fixed_size_binary[3072]"}, 256 << 10)
        with pytest.raises(ColumnFull):
            for number in range(10_000):
                events.append((number, None))
        try:
            events.drop_before(10)
        except ColumnFull:
            promised(False, "the drop failed, though it dropped the rows")
        assert len(events.snapshot()) == number - 10
        events.drop_before(number - 10)
        events.append((number, None))
        assert len(events.snapshot()) == 11


def test_a_rows_nulls_count_towards_its_size(scene):
    with fablock.Table(scene.region()) as table:
        wide = table.dataset("wide", dict.fromkeys("ab", f"fixed_size_binary[{1 << 30}]"))
        with pytest.raises(InvalidArgument, match="a row has at most"):
            wide.append({})


def test_dataset_drops_keep_pages(scene):
    region = scene.region("--profile", "free")
    with fablock.Table(region) as table:
        events = table.dataset("events", {"body": "binary"}, 16 << 20)
        before = os.stat(region).st_blocks
        for row in range(0, 2000, 2):
            events.append((bytes(1000),))
            events.append((bytes(1000),))
            events.drop_before(row + 1)
        events.drop_before(2000)
    kept = (os.stat(region).st_blocks - before) * 512
    promised(kept < 700 << 10, f"an empty dataset keeps {kept} bytes")


def succeeds(call, argument):
    with contextlib.suppress(fablock.Error):
        return call(argument, 5) or True


@pytest.fixture
def events_on_a_full_disk(scene):
    """A served dataset of 52 rows, of which the last two are still in its log."""
    disk = small_disk(scene, "64M")
    region = scene.region(name="disk/region", size="1G", domains=8, peers=4)
    with fablock.Table(region) as table:
        for page in *["x" * 300_000] * 50, "dropped from the log", "kept, and packed onto new pages" * 1000:
            table.dataset("events", {"page": "string"}).append((page,))

    with fablock.Table(Server(scene, region).start().url) as table, open(disk / "ballast", "wb") as ballast:
        events, other = table.dataset("events"), table.column("other")
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - (1 << 20))
        eventually(lambda: not succeeds(other.append, bytes(8192)))
        yield events


@needs_root
@needs_namespaces
def test_full_disk_blocks_drop(events_on_a_full_disk):
    events = events_on_a_full_disk
    promised(within(PATIENCE / 2, lambda: succeeds(events.drop_before, 51)), "the drop never makes room")
    eventually(lambda: succeeds(events.append, ("x" * 300_000,)))


@needs_root
@needs_namespaces
def test_full_disk_blocks_drop_at_first(events_on_a_full_disk):
    """The drop that makes room succeeds at its first try."""
    events = events_on_a_full_disk

    def is_known_full():
        try:
            events.append(("x" * 300_000,), 5)
        except fablock.Error as error:
            return isinstance(error, fablock.errors.NoSpace)

    eventually(is_known_full)  # A disk that fills all at once still ends a life.
    promised(events.drop_before(51, PATIENCE) is None and events.bounds() == (51, 52), "the first try fails")
