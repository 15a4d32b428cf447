"""A column that one program adds changes nothing for the others."""
import collections
import json

import fablock
import pytest
from fablock.errors import ColumnFull, InvalidArgument

from known import known_bug, promised

USERS = {"user": "int64"}
WIDE = "fixed_size_binary[3072]"


def rows_in(scene, region, name):
    return [json.loads(line) for line in scene.fablock("cat", "--json", region, name).splitlines()]


def accepted(append, rows):
    try:
        return append(rows)
    except (ColumnFull, InvalidArgument) as error:
        promised(False, f"the rows were refused: {error}")


@pytest.mark.parametrize("limit", [None, 1 << 20], ids=["unlimited", "kept"])
@pytest.mark.parametrize("old_rows", ["logged-before", "logged-after", "batched-after", "mixed-in"])
def test_added_column_makes_retention_drop_all(scene, limit, old_rows):
    with fablock.Table(scene.region()) as table:
        events = table.dataset("events", USERS, 2 << 20)
        events.keep(bytes=limit)
        count = events.bounds()[0] + 5000
        events.submit_many([(user,) for user in range(5000)]).wait()

        def append(rows, row=(0,)):
            nonlocal count
            count += rows
            for _ in range(rows):
                accepted(events.append, row)

        append(1400 * (old_rows == "logged-before"))
        events.add_column("embedding", WIDE)
        append(4000 * (old_rows == "logged-after"))
        if old_rows == "batched-after":
            accepted(lambda rows: events.submit_many(rows).wait(), [{"user": 1}] * 5000)
            count += 5000
        for _ in range(100):
            append(1, (0, bytes(3072)))
            append(40 * (old_rows == "mixed-in"))
        promised(len(events.snapshot()) == count, f"{len(events.snapshot())} of {count} rows are left")


def test_unused_added_column_swells_later_ones(scene):
    with fablock.Table(scene.region()) as table:
        events = table.dataset("events", USERS, 2 << 20)
        events.keep(bytes=1 << 20)
        table.dataset("events").add_column("embedding", WIDE)
        events.add_column("cents", "int64")
        for user in range(4000):
            events.append((user, 1))
        promised(len(events.snapshot()) == 4000, f"{len(events.snapshot())} of 4,000 small rows are left")


@pytest.mark.parametrize("kind, value", [(WIDE, bytes(3072)), ("string", "x"), ("bool", True), ("int8", 1)],
                         ids=["wide", "string", "bool", "int8"])
def test_values_and_nulls_keep_their_rows_beside_blocks_that_lack_their_column(scene, kind, value):
    region, has_value = scene.region(), []
    with fablock.Table(region) as table:
        events = table.dataset("events", USERS, 2 << 20)
        events.add_column("seldom", kind)
        events.add_column("cents", "int64")
        for batch in [False] * 5000, [False, True, False], [False] * 9000, [True] * 30, [False] * 4100:
            rows = enumerate(batch, len(has_value))
            events.submit_many([(user, value if used else None, user) for user, used in rows]).wait()
            has_value += batch
    stored = [(row["user"], row["seldom"] is not None, row["cents"])
              for row in rows_in(scene, region, "events")]
    assert stored == [(user, used, user) for user, used in enumerate(has_value)]
    scene.fablock("check", region)
    del events
    scene.fablock("restore", region)


def append_around_an_added_country(scene, schema):
    """Its program means the second field for the second column. Gives the rows as they are stored."""
    row = collections.namedtuple("Row", "user country")(7, "/home")
    with fablock.Table(region := scene.region()) as table:
        table.dataset("events", {"user": "int64", "page": "string"}).append(row)
        table.dataset("events").add_column("country", "string")
        try:
            table.dataset("events", schema).append(row)
        except InvalidArgument as error:
            assert "'country' of the row may be for column 'page'" in str(error)
    return set(scene.fablock("cat", region, "events").splitlines()[1:])


def test_added_column_changes_a_named_tuples_meaning(scene):
    stored = append_around_an_added_country(scene, {"user": "int64", "page": "string"})
    promised(stored == {"7,/home,"}, stored)


def test_added_column_changes_a_named_tuples_meaning_on_one_handle(scene):
    """The handle has no schema, and learns of the column from a dict that names it."""
    row = collections.namedtuple("Row", "user country")(7, "/home")
    with fablock.Table(region := scene.region()) as table:
        table.dataset("events", {"user": "int64", "page": "string"})
        events = table.dataset("events")
        events.append(row)
        table.dataset("events").add_column("country", "string")
        events.append({"user": 7, "page": "/home", "country": None})
        try:
            events.append(row)
        except InvalidArgument as error:
            assert "'country' of the row may be for column 'page'" in str(error)
    stored = set(scene.fablock("cat", region, "events").splitlines()[1:])
    promised(stored == {"7,/home,"}, stored)


@known_bug
def test_added_column_changes_a_named_tuples_meaning_with_no_schema(scene):
    stored = append_around_an_added_country(scene, None)
    promised(stored == {"7,/home,"}, stored)


def test_tuple_goes_to_anothers_added_column(scene):
    region = scene.region()
    with fablock.Table(region) as table:
        table.dataset("events", USERS).add_column("country", "string")
        events = table.dataset("events", USERS)
        events.add_column("email", "string")
        events.append((1, "a"))
        events.submit_many([(2, "b"), {"user": 3, "country": "NZ"}]).wait()
        events.source("feed").append((4, "c"), offset=1)
        events.append((5, "FR", "d"))
    stored = [(row["country"], row["email"]) for row in rows_in(scene, region, "events")]
    promised(stored == [(None, "a"), (None, "b"), ("NZ", None), (None, "c"), ("FR", "d")], stored)


@pytest.mark.parametrize("schema, added", [(None, ["email"]), (USERS, ["email", "country"])])
def test_add_column_moves_handles_tuples(scene, schema, added):
    region = scene.region()
    with fablock.Table(region) as table:
        table.dataset("events", USERS).add_column("country", "string")
        events = table.dataset("events", schema)
        for name in added:
            events.add_column(name, "string")
        with pytest.raises(InvalidArgument, match="may be for column 'country'.*or for 'email'"):
            events.append((1, *added))
        events.append(collections.namedtuple("Row", ["user", *added])(1, *added))
    assert [row["email"] for row in rows_in(scene, region, "events")] == ["email"]


def test_added_column_breaks_old_named_tuples(scene):
    region, schema = scene.region(), {"src": "int64", "dst": "int64"}
    transfer = collections.namedtuple("Transfer", "sender receiver")(1, 2)
    with fablock.Table(region) as table:
        for name in transfer._fields:
            table.dataset("transfers", schema).add_column(name, "int64")
            accepted(table.dataset("transfers", schema).append, transfer)
    stored = rows_in(scene, region, "transfers")
    promised(stored == [{"src": 1, "dst": 2, "sender": None, "receiver": None}] * 2, stored)


def test_closed_handle_sends_named_tuple_to_wrong_column(scene):
    """Each handle is likely to get the memory of one that has gone."""
    row = collections.namedtuple("Row", "user country")(1, "NZ")
    region, schema = scene.region(), {"user": "int64", "page": "string"}
    names = [f"events-{number}" for number in range(20)]
    with fablock.Table(region) as table, fablock.Table(region) as other:
        table.dataset("unchanged", schema, 1 << 16)
        for name in names:
            adder = other.dataset(name, schema, 1 << 16)
            earlier = [table.dataset("unchanged") for _ in range(20)]
            for handle in earlier:
                handle.append(row)
            del earlier, handle
            events = table.dataset(name)
            adder.add_column("country", "string")
            events.append(row)
            del events
    for name in names:
        rows = rows_in(scene, region, name)
        promised(rows == [{"user": 1, "page": None, "country": "NZ"}], f"{name} has {rows}")
