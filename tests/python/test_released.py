"""A region of a released format with one of everything, by path and as a killed server left it, opens whole.

To write an archive, run this file with its name and that release's programs.
Never change one that has been released.
"""

import os
import pathlib
import re
import subprocess
import sys
import tempfile

import fablock
import pytest

FOLDER = pathlib.Path(__file__).absolute().parent
SCHEMA = {"id": "int64 not null", "name": "string"}
EVENTS = 3000  # Enough that most are packed.
ROWS = [b"row %d" % number for number in range(40)]


def serve(path, *options):
    command = ["fablock", "serve", path, "--listen", "127.0.0.1:0", "--threads", "2", *options]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    return process, re.search(r"tcp://[\d.:]+\d", process.stdout.readline())[0]


def served_copy(path):
    """For a fixture: gives the URL, and then ends the server."""
    process, url = serve(path, "--moved")
    with process:
        yield url
        process.kill()


def furnish(region):
    with fablock.Table(region) as table:
        grown, partner = table.column("grown", size=4096), table.column("partner", size=4096)
        for row in ROWS:
            grown.append(row)
        fablock.truncate_all([grown], [10])
        table.find("grown").grow(1 << 16)
        token = fablock.append_all([grown, partner], [b"left", b"right"]).token
        with table.lock("raw") as guard:
            guard.write_all([(0, token.encode()), (5000, b"far")])
        events = table.dataset("events", SCHEMA, size=1 << 18)
        for number in range(EVENTS):
            events.append((number, None if number % 7 == 0 else f"n{number}"))
        events.drop_before(100)


def clear_mark_of_use(path):
    """So that a copy needs no restore."""
    with open(path, "r+b") as file:
        file.seek(88)
        file.write(bytes(8))


def write_archive(archive):
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        for name in "by-path", "served":
            fablock.format(name, peers=4, domains=8, size=8 << 20, dead_after=5)
        furnish("by-path")
        clear_mark_of_use("by-path")
        process, url = serve("served")
        furnish(url)
        process.kill()
        process.wait()
        subprocess.run(["tar", "-ScJf", archive, "by-path", "served"], check=True)


@pytest.fixture(params=["format2.tar.xz", "format3.tar.xz", "format4.tar.xz", "format5.tar.xz"])
def archive(request):
    return FOLDER / request.param


@pytest.fixture(params=["by-path", "served"])
def region(request, archive, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))  # Clients remember earlier copies' ports.
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", tmp_path, request.param], check=True)
    path = str(tmp_path / request.param)
    if request.param == "by-path":
        yield path
    else:
        yield from served_copy(path)


def test_everything_is_there_and_takes_more(region, table):
    assert table.list()["grown"] == 1 << 16
    assert list(table.column("grown").read(10)) == [*ROWS[10:], b"left"]
    assert list(table.column("partner").read()) == [b"right"]
    token, far = table.find("raw").peek([(0, 100), (5000, 3)])
    assert far == b"far" and table.settle(token.rstrip(b"\0").decode())

    events = table.dataset("events", SCHEMA)
    events.append((EVENTS, "new"))
    assert events.bounds() == (100, EVENTS + 1)
    printed = subprocess.check_output(["fablock", "cat", region, "events"], text=True).splitlines()
    old = [f"{number}," + (f"n{number}" if number % 7 else "") for number in range(100, EVENTS)]
    assert printed == ["id,name", *old, f"{EVENTS},new"]
    subprocess.run(["fablock", "check", region], check=True)


if __name__ == "__main__":
    write_archive(FOLDER / sys.argv[1])
