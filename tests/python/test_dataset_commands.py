"""The command's view of datasets, which the Python module makes."""

import asyncio
import collections
import csv
import datetime
import decimal
import io
import json
import subprocess
import time

import fablock
import pytest
from conftest import PATIENCE
from fablock import aio

SCHEMA = {"id": "int64", "na,me": "string", "at": "timestamp[ms, tz=UTC]", "price": "decimal128(6, 2)",
          "share": "float32", "ok": "bool", "raw": "binary"}
NOON = datetime.datetime(2024, 2, 29, 12, tzinfo=datetime.timezone.utc)


@pytest.fixture
def command(region):
    def run(verb, *arguments, status=0):
        done = subprocess.run(["fablock", verb, region, *arguments], capture_output=True)
        assert done.returncode == status, done.stderr
        return (done.stderr if status else done.stdout).decode()
    return run


@pytest.fixture
def events(table):
    events = table.dataset("events", SCHEMA, size=1 << 16)
    events.append((1, 'say "hi",\r\nnaïve', NOON, decimal.Decimal("-0.5"), 0.1, True, b"\x00\xff"))
    events.append((2, "", None, None, float("-inf"), False, None))
    return events


def test_cat_prints_csv_that_tells_null_from_empty(command, events):
    printed = command("cat", "events")
    assert list(csv.reader(io.StringIO(printed)))[:2] == [
        list(SCHEMA), ["1", 'say "hi",\r\nnaïve', "2024-02-29T12:00:00.000Z", "-0.50", "0.1", "true", "00ff"]]
    assert printed.endswith('\n2,"",,,-inf,false,\n')


def test_cat_prints_json_lines(command, events):
    assert [list(json.loads(line).values()) for line in command("cat", "--json", "events").splitlines()] == [
        [1, 'say "hi",\r\nnaïve', "2024-02-29T12:00:00.000Z", "-0.50", 0.1, True, "00ff"],
        [2, "", None, None, "-inf", False, None]]


def test_cat_chooses_columns_and_rows_and_truncate_drops_them(command, events, table):
    assert command("cat", "events", "--column", "ok", "--column", "id", "--from", "1") == "ok,id\nfalse,2\n"
    command("truncate", "events", "--before", "1")
    assert events.bounds() == (1, 2)
    assert "dropped" in command("cat", "events", "--from", "0", status=75)
    command("truncate", "events")
    assert command("cat", "events", "--column", "id") == "id\n"
    table.column("plain")
    assert "not a dataset" in command("cat", "plain", "--column", "id", status=64)


def test_check_counts_its_rows_and_status_its_space(command, table):
    numbers = table.dataset("numbers", {"n": "int64"}, size=1 << 16)
    for n in range(4000):
        numbers.submit((n,))
    table.flush()
    numbers.drop_before(1)
    assert json.loads(command("check", "--json"))["rows"] == 3999
    (domain,) = json.loads(command("status", "--json", "--all"))["domains"]
    assert domain["dataset"] and 30_000 < domain["row_bytes"] < 48_000


def test_added_columns_are_printed_checked_and_backed_up(command, table, other, tmp_path):
    events, old = table.dataset("events", {"id": "int64"}), other.dataset("events", {"id": "int64"})
    old.append((1,))
    events.add_column("country", "string")
    asyncio.run(aio.add_column(events, "price", "decimal128(6, 2)"))
    old.append({"id": 2, "price": decimal.Decimal("1.5")})
    events.submit_many([(3, "NZ"), {"id": 4}, [5, None, "2"]]).wait()
    assert command("cat", "events") == "id,country,price\n1,,\n2,,1.50\n3,NZ,\n4,,\n5,,2.00\n"
    command("check")
    command("backup", tmp_path / "copy")
    subprocess.run(["fablock", "restore", "--above", "1000000", tmp_path / "copy"], check=True)
    copied = subprocess.run(["fablock", "cat", tmp_path / "copy", "events"], capture_output=True, text=True)
    assert copied.stdout == command("cat", "events")


def test_ls_and_metrics_give_kinds_bounds_and_refused_rows(command, region):
    for _ in range(2):
        with fablock.Table(region) as table:
            table.domain("lock")
            events, small = table.dataset("events", {"id": "int64"}), table.column("small", size=4096)
            events.submit_many([(1,), (2,), (3,)]).wait()
            events.drop_before(2)
            small.truncate()
            small.append(b"x" * 3000)
            with pytest.raises(fablock.errors.ColumnFull):
                small.submit_many([b"x" * 1000] * 3)
                table.flush()
    first, end = fablock.ColumnReader(region, "small").bounds()
    assert 0 < first < end
    deadline = time.monotonic() + PATIENCE
    while (listed := json.loads(command("ls", "--long", "--json")))[2]["refused_rows"] < 6:
        assert time.monotonic() < deadline
    assert [[each[key] for key in ("kind", "first", "next", "refused_rows")] for each in listed] == [
        ["dataset", 2, 6, 0], ["plain", 0, 0, 0], ["column", first, end, 6]]
    assert command("ls", "-l").splitlines()[3].split() == f"column 0 4096 {first} {end} 6 small".split()
    metrics = json.loads(command("metrics", "--json"))

    def values(name):
        return {each["labels"].get("domain"): each["value"] for each in metrics[f"fablock_{name}"]["samples"]}

    assert values("domain_next") == {"events": 6, "small": end}
    assert values("domain_refused_rows_total") == {"events": 0, "small": 6}
    assert values("refused_rows_total") == {None: 6}


def test_status_gives_each_peers_version(command, table):
    assert [peer["version"] for peer in json.loads(command("status", "--json"))["peers"]] == [fablock.version]
    assert command("status").splitlines()[-1] == f"version: {fablock.version}"


def test_a_named_tuple_finds_a_column_that_another_peer_has_added(command, table, other):
    table.dataset("events", {"user": "int64", "page": "string"})
    events = table.dataset("events")
    other.dataset("events").add_column("country", "string")
    events.append(collections.namedtuple("Row", "user country")(1, "NZ"))
    assert command("cat", "events") == "user,page,country\n1,,NZ\n"
