"""`fablock describe` and `fablock keep`, beside what the Python module sets and sees."""

import contextlib
import json
import os
import pathlib
import subprocess
from collections.abc import Callable
from typing import Any

import fablock
import pytest
from conftest import PATIENCE

Command = Callable[..., subprocess.CompletedProcess[str]]
NO_LIMITS = {"bytes": None, "age_seconds": None}


@pytest.fixture
def command(region: str) -> Command:
    def run(verb: str, *arguments: str, status: int = 0) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(["fablock", verb, region, *arguments], capture_output=True, text=True)
        assert done.returncode == status, done.stderr
        return done
    return run


def described(command: Command, name: str) -> Any:
    return json.loads(command("describe", name, "--json").stdout)


def test_a_dataset_is_described_whole(table: fablock.Table, command: Command) -> None:
    events = table.dataset("events", {"id": "int64"}, size=2**22)
    events.add_column("note", "string")
    events.keep(bytes=2**20, seconds=86400)
    for name, offset in (("west", 7), ("east", 9)):
        events.source(name).append((offset, None), offset)
    with events.snapshot(start=1, hold=PATIENCE):
        found, text = described(command, "events"), command("describe", "events").stdout
    assert [(field["name"], field["type"]) for field in found["schema"]] == [
        ("id", "int64"), ("note", "string")]
    assert (found["kind"], found["size_bytes"], found["first"], found["next"]) == ("dataset", 2**22, 0, 2)
    assert found["limits"] == {"bytes": 2**20, "age_seconds": 86400}
    assert found["sources"] == [{"name": "east", "offset": 9}, {"name": "west", "offset": 7}]
    assert [(hold["from"], hold["seat"], hold["pid"]) for hold in found["holds"]] == [
        (1, table.identity.seat, os.getpid())]
    lines = {" ".join(line.split()) for line in text.splitlines()}
    assert {"keeps: the last 1 MiB for up to 1d", "note string yes", "west 7",
            "rows: from 0 up to 2"} <= lines
    assert described(command, "events")["holds"] == []


def test_a_revoked_peer_holds_nothing(other: fablock.Table, command: Command, revoke: Any) -> None:
    snapshot = other.dataset("events", {"id": "int64"}).snapshot(hold=PATIENCE)
    assert len(described(command, "events")["holds"]) == 1
    revoke(other)
    assert described(command, "events")["holds"] == []
    del snapshot


def test_describing_needs_no_seat_and_no_lock(region: str, table: fablock.Table, command: Command) -> None:
    column = table.column("log")
    source = column.source("feed")
    source.append(b"dropped", 5)
    with table.lock("log") as guard:
        guard.truncate()
    with contextlib.ExitStack() as stack:
        stack.enter_context(table.lock("log"))
        for _ in range(7):
            stack.enter_context(fablock.Table(region, independent=True))
        found = described(command, "log")
    assert (found["kind"], found["schema"], found["limits"]) == ("column", None, NO_LIMITS)
    assert found["sources"] == [{"name": "feed", "offset": 5}] and found["first"] == found["next"] > 0


def test_a_plain_domain_is_described_and_has_no_limits(table: fablock.Table, command: Command) -> None:
    with table.lock("plain") as guard:
        guard.write(0, b"bytes")
    assert described(command, "plain")["kind"] == "plain"
    assert "plain" in command("keep", "plain", "--age", "1h", status=os.EX_USAGE).stderr


@pytest.mark.parametrize("kind", ["column", "dataset"])
def test_keep_changes_only_what_it_names(table: fablock.Table, command: Command, kind: str) -> None:
    rows = (table.column("x", size=2**22) if kind == "column"
            else table.dataset("x", {"id": "int64"}, size=2**22))
    done = command("keep", "x", "--age", "30d", "--bytes", "2M")
    assert (done.stdout, done.stderr) == ("x keeps the last 2 MiB for up to 30d\n", "")
    assert tuple(rows.retention().values()) == (2**21, 30 * 86400)
    command("keep", "x", "--age", "1.5h")
    assert tuple(rows.retention().values()) == (2**21, 5400)
    assert command("keep", "x", "--no-bytes").stdout == "x keeps rows for up to 90m\n"
    assert json.loads(command("keep", "x", "--no-age", "--json").stdout)["limits"] == NO_LIMITS
    assert tuple(rows.retention().values()) == (None, None)


def test_keep_drops_at_once_and_warns_of_a_large_limit(table: fablock.Table, command: Command) -> None:
    column = table.column("x", size=2**20)
    for _ in range(20):
        column.append(bytes(1000))
    warning = command("keep", "x", "--bytes", "10G").stderr
    assert "10 GiB exceeds the domain" in warning and "1 MiB" in warning
    assert len(column.read()) == 20
    command("keep", "x", "--bytes", "4K")
    assert 0 < len(column.read()) <= 4


def test_bad_input_is_named_and_changes_nothing(table: fablock.Table, command: Command) -> None:
    column = table.column("x")
    for age in ("30", "30M", "0s", "-1d", "d", "nans", "1e3s", "99999d", ""):
        assert "--age" in command("keep", "x", f"--age={age}", status=os.EX_USAGE).stderr
    for arguments, named in ((["--bytes", "0"], "--no-bytes"), (["--bytes", "1.5G"], "--bytes"),
                             ([], "--age"), (["--age", "1d", "--no-age"], "--no-age")):
        assert named in command("keep", "x", *arguments, status=os.EX_USAGE).stderr
    for arguments in (["describe", "missing"], ["keep", "missing", "--age", "1d"]):
        assert "missing" in command(*arguments, status=os.EX_NOINPUT).stderr
    with table.lock("x"):
        command("keep", "x", "--age", "1d", "--wait", "0.05", status=os.EX_TEMPFAIL)
    assert tuple(column.retention().values()) == (None, None)


@pytest.mark.parametrize("region", ["mapped"], indirect=True)
def test_damage_is_named_and_the_rest_is_shown(region: str, table: fablock.Table, command: Command) -> None:
    limit = 0x12345
    table.column("x").keep(bytes=limit)
    table.column("x").source("feed").append(b"row", 3)
    with open(region, "r+b") as file:
        stored = pathlib.Path(region).read_bytes()
        for offset in (stored.index(limit.to_bytes(8, "little")), stored.rindex(limit.to_bytes(8, "little"))):
            os.pwrite(file.fileno(), b"\xff", offset)
    done = command("describe", "x", "--json", status=os.EX_DATAERR)
    found = json.loads(done.stdout)
    assert found["limits"] is None and found["sources"] == [{"name": "feed", "offset": 3}]
    assert "damaged" in found["faults"][0] and "damaged" in done.stderr
    assert "both" in command("keep", "x", "--age", "1d", status=os.EX_DATAERR).stderr
    command("keep", "x", "--age", "1d", "--no-bytes")
    assert described(command, "x")["faults"] == []
