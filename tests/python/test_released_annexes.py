"""Sources, limits, added columns and stewards' rows that a release stored open whole: in a region's file, in
a backup, and as a killed server left them.

To write an archive, run this file with its name and that release's programs.
Never change one that has been released.
"""

import os
import pathlib
import subprocess
import sys
import tempfile

import fablock
import pytest
from test_released import FOLDER, serve, served_copy

BUSY = [f"busy{number}" for number in range(12)]
ROUNDS = 100
LIMIT = 1 << 15
FILLER = "." * 6000  # A row with this goes straight into a block.


def furnish(region):
    """Gives the number of rows that went to a steward."""
    with fablock.Table(region) as table:
        queue = table.column("queue", size=1 << 16)
        events = table.dataset("events", {"name": "string", "filler": "string"}, size=1 << 18)
        queue.keep(bytes=LIMIT)
        queue.source("dropped").append(b"gone", 7)
        queue.truncate()
        queue.source("kept").submit_many([b"one", b"two"], offset=2).wait()

        events.source("dropped").append(("gone", FILLER), 9)
        events.drop_before(1)
        for name, offset in ("a", 1), ("a", 2), ("b", 1):
            events.source(name).append((f"row {offset} of {name}", FILLER), offset)
        events.add_column("country", "string")
        events.source("c").append(("row 1 of c", None, "NZ"), 1)

        columns = [table.column(name, size=1 << 14) for name in BUSY]
        for number in range(ROUNDS):
            for column in columns:
                column.submit(b"%d" % number)
            table.flush()
        return table.append_counts.offered


def write_archive(archive):
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        for name in "by-path", "served":
            fablock.format(name, peers=4, domains=16, size=16 << 20, dead_after=60)
        furnish("by-path")
        process, url = serve("served")
        assert furnish(url) != 0
        subprocess.run(["fablock", "backup", url, "backup"], check=True)
        process.kill()
        process.wait()
        subprocess.run(["tar", "--owner=0", "--group=0", "-ScJf", archive, "by-path", "backup", "served"],
                       check=True)


@pytest.fixture(params=["format4-annexes.tar.xz", "format5-annexes.tar.xz"])
def unpack(request, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))  # Clients remember earlier copies' ports.

    def unpack_file(name):
        archive = FOLDER / request.param
        subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", tmp_path, name], check=True)
        return str(tmp_path / name)

    return unpack_file


def restore(path, *options):
    return subprocess.check_output(["fablock", "restore", "--above", "1000000", *options, path], text=True)


@pytest.fixture(params=["by-path", "backup", "served"])
def region(request, unpack):
    path = unpack(request.param)
    if request.param == "served":
        yield from served_copy(path)
    else:
        restore(path)
        yield path


def test_everything_is_there_and_takes_more(region, table):
    queue, events = table.column("queue"), table.dataset("events")
    assert list(queue.read()) == [b"one", b"two"]
    assert queue.retention() == {"bytes": LIMIT, "seconds": None}
    for name in BUSY:
        assert list(table.column(name).read()) == [b"%d" % number for number in range(ROUNDS)]
    printed = subprocess.check_output(["fablock", "cat", region, "events"], text=True).replace(FILLER, "")
    assert printed.split("\n")[1:-1] == ["row 1 of a,,", "row 2 of a,,", "row 1 of b,,", "row 1 of c,,NZ"]

    queue.source("new").append(b"three", 3)
    events.source("a").append(("row 3 of a", FILLER, None), 3)
    queue.truncate()
    events.drop_before(events.bounds()[1])
    assert queue.sources() == {"dropped": 7, "kept": 2, "new": 3}
    assert events.sources() == {"dropped": 9, "a": 3, "b": 1, "c": 1}
    subprocess.run(["fablock", "check", region], check=True)


def test_a_block_that_repeats_a_lost_batchs_stamp_does_not_keep_its_offset(unpack):
    path = pathlib.Path(unpack("backup"))
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(b"row 2 of a"))
        file.write(bytes(8))
    restore(path, "--accept-loss")
    restore(path)
    with fablock.Table(str(path)) as table:
        assert table.dataset("events").sources() == {"dropped": 9, "a": 1, "b": 1, "c": 1}


if __name__ == "__main__":
    write_archive(FOLDER / sys.argv[1])
