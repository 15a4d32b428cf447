"""`fablock restore --to` gives a region of any format and back end another shape."""

import json
import pathlib
import subprocess
import time

import fablock
import pytest
import test_released as released
import test_released_annexes as annexes

SHAPES = {
    "larger": ["--peers", 100, "--domains", 5000, "--size", "128G", "--stripes", 5],
    "direct": ["--fabric", "direct"],
    "mirrored": ["--mirrors", 3],
}


@pytest.fixture(autouse=True)
def own_state_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


def run(*arguments):
    return subprocess.run(["fablock", *map(str, arguments)], capture_output=True, text=True, timeout=300)


def reshape(path, *options, name="new"):
    new = str(pathlib.Path(path).with_name(name))
    done = run("restore", "--json", path, "--to", new, *options)
    assert done.returncode == 0 and json.loads(done.stdout)["losses"] == [], done.stderr
    return new


def unpack(archive, name, folder):
    subprocess.run(["tar", "-xf", released.FOLDER / archive, "--no-same-owner", "-C", folder, name],
                   check=True)
    if name == "served":  # It is a copy until a server has taken it for the original.
        assert "restored in place" in run("restore", folder / name, "--to", folder / "new").stderr
        server, _ = released.serve(str(folder / name), "--moved")
        with server:
            server.terminate()
    return folder / name


def shape_of(region):
    status = json.loads(run("status", "--json", region).stdout)
    return [status[key] for key in ("max_peers", "max_domains", "size_bytes")]


@pytest.fixture
def old(tmp_path):
    fablock.format(path := str(tmp_path / "old"), peers=4, domains=16, size=16 << 20, dead_after=600)
    return path


@pytest.mark.parametrize("name", ["by-path", "served"])
@pytest.mark.parametrize("version, shape", [(2, "larger"), (3, "direct"), (4, "larger"), (5, "mirrored")])
def test_rows_tokens_and_datasets_of_each_format_are_kept(version, shape, name, tmp_path):
    source = unpack(f"format{version}.tar.xz", name, tmp_path)
    with fablock.Table(new := reshape(source, "--above", 10**6, *SHAPES[shape]), lease=600) as table:
        grown = table.column("grown")
        assert list(grown.read(10)) == [*released.ROWS[10:], b"left"]
        assert list(table.column("partner").read()) == [b"right"]
        token, far = table.find("raw").peek([(0, 100), (5000, 3)])
        assert far == b"far" and table.settle(token.rstrip(b"\0").decode())
        assert table.dataset("events", released.SCHEMA).bounds()[0] == 100
        assert grown.append(b"more").epoch > 10**6
    rows = [f"{number}," + (f"n{number}" if number % 7 else "") for number in range(100, released.EVENTS)]
    assert run("cat", new, "events").stdout.splitlines() == ["id,name", *rows]
    assert run("check", new).returncode == 0


@pytest.mark.parametrize("name, shape", zip(["by-path", "backup", "served"], SHAPES))
def test_sources_limits_and_added_columns_are_kept(name, shape, tmp_path):
    new = reshape(unpack("format5-annexes.tar.xz", name, tmp_path), "--above", 10**6, *SHAPES[shape])
    with fablock.Table(new, lease=600) as table:
        annexes.test_everything_is_there_and_takes_more(new, table)


def test_positions_and_times_are_kept_and_the_source_is_left_alone(old):
    with fablock.Table(old) as table:
        table.column("gone").append(b"row")
        column = table.column("timed")
        table.remove("gone")
        column.keep(seconds=3600)
        first = column.append(b"first")
        appended_at = time.time()
        deadline = time.monotonic() + 60
        while column.position_at(time.time() + 1) <= first.position:
            assert time.monotonic() < deadline
            time.sleep(0.05)
    del column  # It would keep the file open.
    before = pathlib.Path(old).read_bytes()[2 << 20:]
    new = reshape(old, *SHAPES["larger"])
    assert shape_of(new) == [100, 5000, 128 << 30] and pathlib.Path(old).read_bytes()[2 << 20:] == before
    with fablock.Table(new) as table:
        column = table.column("timed")
        assert list(column.read(first.position)) == [b"first"]
        assert column.position_at(appended_at - 60) <= first.position < column.position_at(time.time() + 1)
        later = column.append(b"second")
        assert later.epoch > first.epoch and later.position > first.position
        assert list(table.column("gone").read()) == []
    del column
    # A later restore of the source goes on above the new region.
    assert json.loads(run("restore", "--json", old).stdout)["epochs_above"] > later.epoch


def test_a_region_for_servers_becomes_one_by_path_again(old):
    with fablock.Table(old) as table:
        table.column("rows").append(b"row")
    mirrored = reshape(old, "--mirrors", 3, "--peers", 70, name="mirrored")
    plain = reshape(mirrored, "--mirrors", 1, "--above", 0)
    assert shape_of(plain)[:2] == shape_of(mirrored)[:2] == [70, 16]
    assert pathlib.Path(plain).stat().st_size < 1 << 30 and run("cat", plain, "rows").stdout == "row"


def test_a_size_that_is_left_out_grows_until_the_domains_fit(old):
    with fablock.Table(old) as table:
        table.column("large", size=8 << 20).append(b"row")
    refused = run("restore", old, "--to", old + ".small", "--stripes", 8, "--size", "16M")
    assert "no room for the 8388608 bytes of 'large'" in refused.stderr
    assert not list(pathlib.Path(old).parent.glob("old.small*"))
    assert run("cat", reshape(old, "--stripes", 8), "large").stdout == "row"


def test_what_cannot_work_is_refused(old):
    def refusal(*options, to=old + ".new"):
        done = run("restore", old, "--to", to, *options)
        assert done.returncode != 0 and not pathlib.Path(old + ".new").exists()
        return done.stderr

    with fablock.Table(old) as table:
        table.domains(["a", "b", "c"])
        assert "open" in refusal()
    assert "3 places for domains" in refusal("--domains", 2)
    assert "exists" in refusal(to=old)
    assert "--mirrors is for a file" in refusal("--mirrors", 3, "--fabric", "direct")
    assert "--to" in run("restore", old, "--peers", 9).stderr


def test_a_loss_is_listed_first(old):
    with fablock.Table(old) as table:
        for row in b"first row", b"second row":
            table.column("rows").append(row)
    with open(old, "r+b") as file:
        file.seek(file.read().index(b"second row"))
        file.write(b"damage")
    refused = run("restore", old, "--to", old + ".new")
    assert "rows: " in refused.stderr and "--accept-loss" in refused.stderr
    assert "rows: " in run("restore", old, "--to", old + ".new", "--accept-loss").stdout
    assert run("cat", "--skip-damaged", old + ".new", "rows").stdout == "first row"
