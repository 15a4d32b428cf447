"""Consumers from Python and asyncio, and what the command says of them."""

import asyncio
import json
import re
import subprocess

import fablock
import pytest
from conftest import PATIENCE, eventually
from fablock import aio, errors
from test_serve_metrics import free_port, start  # noqa: F401


def read_until(consumer, count):
    """The rows of each column, and the range of each dataset."""
    found = {}
    while sum(map(len, found.values())) < count:
        news = consumer.read(PATIENCE)
        assert news
        for name, rows in news.items():
            is_column = isinstance(rows, fablock.Rows)
            found.setdefault(name, []).extend(map(bytes, rows) if is_column else range(rows.start, rows.stop))
    return found


def command(*words, status=0):
    done = subprocess.run(["fablock", *words], capture_output=True, text=True)
    assert done.returncode == status, done.stderr
    return done.stdout + done.stderr


def lag_of(region, name="it"):
    [consumer] = json.loads(command("consumers", region, name, "--json"))["consumers"]
    return consumer, {cursor["name"]: cursor for cursor in consumer["cursors"]}


def test_a_killed_consumer_goes_on_from_its_commit(table, child):
    orders, events = table.column("orders"), table.dataset("events", {"n": "int64"})
    events.append((0,))
    events.drop_before(1)
    orders.append(b"one"), events.append((1,))
    process = child("""
        consumer, names = table.consumer("it", ["orders", "events"]), set()
        while len(names) < 2:
            names |= set(consumer.read())
        consumer.commit()
        table.column("orders").append(b"two"), table.dataset("events").append((2,))
        consumer.read()
        os.kill(os.getpid(), signal.SIGKILL)
    """)
    assert process.communicate(timeout=PATIENCE)[0] == ""
    consumer = table.consumer("it", ["orders", "events"])
    assert consumer.name == "it" and consumer.committed()["events"] == 2
    assert read_until(consumer, 2) == {"orders": [b"two"], "events": [2]}


def test_asyncio_commits_what_was_read_before_the_call(table, other):
    column = table.column("rows")

    async def main():
        consumer = await aio.consumer(table, "it", ["rows"])
        column.append(b"one")
        first = (await aio.read(consumer))["rows"].next
        commit = aio.commit(consumer)
        column.append(b"two")
        await aio.read(consumer)
        await commit
        assert (await aio.consumer(other, "it", ["rows"])).committed() == {"rows": first}
        with pytest.raises(fablock.SourceClosed, match="'it' has been opened again"):
            await aio.commit(consumer)

    asyncio.run(main())


def test_a_commit_may_be_repeated_after_a_revocation(table, revoke):
    table.column("rows").append(b"row")
    consumer = table.consumer("it", ["rows"])
    read_until(consumer, 1)
    revoke(table)
    with pytest.raises(fablock.Revoked):
        consumer.commit()
    consumer.commit()
    assert table.consumer("it", ["rows"]).read(0) == {}


def test_bad_arguments_are_named(table):
    table.column("rows")
    with pytest.raises((TypeError, errors.InvalidArgument)):
        table.consumer("it", "rows")
    with pytest.raises(errors.InvalidArgument, match="only up to 0"):
        table.consumer("it", ["rows"]).commit({"rows": 5})


def test_a_restore_takes_the_cursors_back_with_the_rows(region, table, tmp_path):
    rows, events = table.column("rows"), table.dataset("events", {"n": "int64"})
    consumer, backup = table.consumer("it", ["rows", "events"]), str(tmp_path / "backup")
    for row in b"committed", b"uncommitted", b"lost":
        if row == b"lost":
            table.back_up(backup)
        rows.append(row), events.append((0,))
        read_until(consumer, 2)
        if row != b"uncommitted":
            consumer.commit()
    command("restore", "--above", "10000000000000", backup)
    with fablock.Table(backup) as restored:
        rows = restored.column("rows")
        rows.append(b"after"), restored.dataset("events").append((0,))
        lag, _ = lag_of(backup)
        assert (lag["lag_rows"], lag["overtaken"]) == (2, 0) and 0 < lag["lag_bytes"] <= 256
        consumer = restored.consumer("it", ["rows", "events"])
        found = {"rows": [], "events": []}
        while len(found["rows"]) < 2 or sum(found["events"]) < 2:
            for name, news in consumer.read(PATIENCE).items():
                found[name] += map(bytes, news) if name == "rows" else [len(news)]
        assert found["rows"] == [b"uncommitted", b"after"] and sum(found["events"]) == 2
        consumer.commit()
        assert lag_of(backup)[0]["lag_bytes"] == 0 and restored.consumer("it", ["rows"]).read(0) == {}


def test_a_cursor_past_rows_that_a_restore_has_lost_is_told_and_goes_on(table, tmp_path):
    """The seek stands for a stripe with the cursors that is newer than the one with the rows."""
    rows, backup = table.column("rows"), str(tmp_path / "backup")
    rows.append(b"kept")
    table.back_up(backup)
    rows.append(b"lost")
    command("restore", "--above", "10000000000000", backup)
    with fablock.Table(backup) as restored:
        consumer = restored.consumer("it", ["rows"])
        consumer.seek({"rows": rows.bounds()[1]})
        consumer.commit()
        restored.column("rows").append(b"after")
        assert lag_of(backup)[0]["lag_bytes"] <= 256
        consumer = restored.consumer("it", ["rows"])
        with pytest.raises(fablock.Truncated):
            consumer.read(PATIENCE)
        assert read_until(consumer, 1) == {"rows": [b"after"]}


def test_the_command_warns_before_a_limit_of_bytes_overtakes_it(region, table):
    rows, events = table.column("rows"), table.dataset("events", {"n": "int64"})
    table.column("gone")
    rows.keep(bytes=100_000)
    consumer = table.consumer("it", ["rows", "events", "gone"])
    table.remove("gone")
    events.append((1,)), events.append((2,))

    def add(count):
        for _ in range(count):
            rows.append(bytes(9_900))
        return lag_of(region)

    lag, cursors = add(2)
    assert (lag["domains"], lag["lag_rows"], lag["missing"], cursors["rows"]["state"]) == (3, 2, 1, "ok")
    assert 19_800 < lag["lag_bytes"] < 20_200 and lag["retention_used"] == pytest.approx(0.2, abs=0.01)
    assert add(6)[1]["rows"]["state"] == "at risk" and len(rows.read()) == 8
    assert "! it will soon lose unread rows to retention in 'rows'" in command("consumers", region)
    ratio = re.search(r'_retention_used_ratio\{consumer="it".* (\S+)', command("metrics", region))[1]
    assert float(ratio) == pytest.approx(0.8, abs=0.01)
    assert add(4)[1]["rows"]["state"] == "overtaken"
    assert re.search(r'_domains_overtaken\{consumer="it".* 1$', command("metrics", region), re.MULTILINE)

    consumer = table.consumer("it", ["rows"])
    with pytest.raises(fablock.Truncated):
        consumer.read(PATIENCE)
    read_until(consumer, len(rows.read()))
    consumer.commit()
    assert re.search(r"^rows +\d+ +0 B +0% +ok$", command("consumers", region, "it"), re.MULTILINE)
    assert "no consumer named 'other'" in command("consumers", region, "other", status=66)


def test_the_command_counts_the_age_of_unread_rows_and_a_datasets_bytes(region, table):
    rows, events = table.column("rows"), table.dataset("events", {"page": "binary"}, size=2**25)
    rows.keep(seconds=1000), events.keep(bytes=2**24)
    table.consumer("it", ["rows", "events"])
    rows.append(b"row")
    for _ in range(8):
        events.append((bytes(2**20),))
    assert lag_of(region)[1]["events"]["retention_used"] == pytest.approx(0.5, abs=0.05)
    eventually(lambda: 0 < lag_of(region)[1]["rows"]["retention_used"] < 0.1)


def test_it_goes_on_through_failovers(tmp_path, start):  # noqa: F811
    held = []
    url = "tcp://" + "+".join(f"127.0.0.1:{free_port(held)}" for _ in range(3))
    command("init", tmp_path / "0", "--mirrors", "3", "--size", "256M", "--peers", "8", "--domains", "64",
            "--stripes", "1", "--dead-after-ms", "600000")
    mirrors = [start(tmp_path / str(each), "--mirror", str(each), "--cluster", url) for each in range(3)]
    for mirror in mirrors:
        mirror.await_start()

    def repeated(call):
        for _ in range(PATIENCE):
            try:
                return call()
            except fablock.Error as error:
                assert error.transient
        raise AssertionError("the stripe stays out")

    with fablock.Table(url) as table:
        column, sent, taken = table.column("rows"), [b"%d" % each for each in range(30)], []
        consumer = table.consumer("it", ["rows"])
        for number, row in enumerate(sent):
            column.submit(row).wait()
            taken += read_until(consumer, 1)["rows"]
            if number == 10:
                max(mirrors, key=lambda mirror: mirror.total("stripe_leader")).process.kill()
            repeated(consumer.commit)
            if number % 5 == 0:
                consumer = repeated(lambda: table.consumer("it", ["rows"]))
        assert taken == sent and lag_of(url)[0]["lag_bytes"] == 0
    for port in held:
        port.close()
