"""The command's view of datasets, which the Python module makes."""

import csv
import datetime
import decimal
import io
import json
import subprocess

import pytest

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
