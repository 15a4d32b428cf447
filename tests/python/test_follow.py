"""Following from Python, asyncio and the command."""

import asyncio
import os
import select
import signal
import subprocess
import threading

import fablock
import pytest
from conftest import PATIENCE
from fablock import aio, errors


def rows_in(news):
    return {name: list(rows) for name, rows in news.items()}


@pytest.fixture(params=["seated", "seatless"])
def follow(request, table, region):
    return table.follow if request.param == "seated" else lambda starts: fablock.follow(region, starts)


def test_a_follower_goes_on_from_saved_cursors(table, follow):
    orders, events = table.column("orders"), table.dataset("events", {"n": "int64"})
    orders.append(b"one")
    events.append((1,))
    follower, news = follow({"orders": 0, "events": 0}), {}
    while more := follower.read(timeout=0 if len(news) == 2 else PATIENCE):
        news |= more
    assert list(news["orders"]) == [b"one"] and len(news["events"]) == 1

    follower = follow({"orders": news["orders"].next, "events": news["events"].stop})
    orders.append(b"two")
    assert rows_in(follower.read(PATIENCE)) == {"orders": [b"two"]}
    events.append((2,))
    snapshot = follower.read(PATIENCE)["events"]
    assert (snapshot.start, snapshot.stop) == (1, 2)


def test_dropped_rows_are_named_and_passed(table, follow):
    events = table.dataset("events", {"n": "int64"})
    for number in range(3):
        events.append((number,))
    events.drop_before(2)
    follower = follow({"events": 0})
    with pytest.raises(fablock.Truncated) as dropped:
        follower.read(PATIENCE)
    assert (dropped.value.name, dropped.value.next) == ("events", 2)
    assert follower.read(PATIENCE)["events"].start == 2


def test_a_name_that_fails_stops_no_other(table, follow):
    table.column("gone"), table.column("kept")
    follower = follow({"gone": 0, "kept": 0})
    table.remove("gone")
    with pytest.raises(errors.Deleted) as failed:
        follower.read(PATIENCE)
    table.column("kept").append(b"row")
    assert failed.value.name == "gone" and rows_in(follower.read(PATIENCE)) == {"kept": [b"row"]}
    with pytest.raises(errors.NotFound, match="gone"):
        follower.add({"gone": 0})


def test_threads_share_the_rows_and_miss_none(table):
    column, count, taken = table.column("rows"), 300, []
    follower = table.follow({"rows": 0})

    def take():
        while len(taken) < count:
            taken.extend(follower.read(0.01).get("rows", ()))

    threads = [threading.Thread(target=take) for _ in range(3)]
    for thread in threads:
        thread.start()
    for number in range(count):
        column.submit(b"%03d" % number)
    for thread in threads:
        thread.join()
    assert sorted(map(bytes, taken)) == [b"%03d" % number for number in range(count)]


def test_a_signal_ends_a_wait_only_if_its_handler_raises(table, other):
    table.column("rows")
    follower, main, heard = table.follow({"rows": 0}), threading.get_ident(), threading.Event()

    def signal_then_append():
        signal.pthread_kill(main, signal.SIGUSR1)
        heard.wait(PATIENCE)
        other.column("rows").append(b"row")

    earlier = signal.signal(signal.SIGUSR1, lambda *_: heard.set())
    sender = threading.Timer(0.1, signal_then_append)
    sender.start()
    assert rows_in(follower.read()) == {"rows": [b"row"]}
    sender.join()
    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGUSR1)).start()
        follower.read()
    signal.signal(signal.SIGUSR1, earlier)


def test_the_descriptor_is_readable_while_there_is_news(table):
    column = table.column("rows")
    follower = table.follow({"rows": 0})
    assert select.select([follower], [], [], 0)[0] == []
    column.append(b"row")
    assert select.select([follower], [], [], PATIENCE)[0] == [follower]
    assert rows_in(follower.read(0)) == {"rows": [b"row"]}
    assert select.select([follower], [], [], 0)[0] == []


def test_a_cancelled_task_loses_no_row(table):
    column = table.column("rows")
    follower = table.follow({"rows": 0})

    async def main():
        waiting = asyncio.create_task(aio.read(follower))
        await asyncio.sleep(0)
        with pytest.raises(errors.InvalidArgument, match="another task"):
            await aio.read(follower)
        column.append(b"row")
        select.select([follower], [], [], PATIENCE)
        waiting.cancel()
        await asyncio.wait([waiting])
        return await aio.read(follower)

    assert rows_in(asyncio.run(main())) == {"rows": [b"row"]}


@pytest.mark.parametrize("kind", ["column", "dataset"])
def test_cat_follows_until_its_domain_is_removed(table, region, kind):
    if kind == "column":
        target, rows, options, expected = table.column("it"), [b"1\n", b"2\n"], [], []
    else:
        target = table.dataset("it", {"n": "int64", "other": "int64"})
        rows, options, expected = [(1, 0), (2, 0)], ["--column", "n"], ["n\n"]
    target.append(rows[0])
    with subprocess.Popen(["fablock", "cat", "--follow", *options, region, "it"], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as cat:
        lines = [cat.stdout.readline() for _ in range(len(expected) + 1)]
        target.append(rows[1])
        lines.append(cat.stdout.readline())
        table.remove("it")
        rest, said = cat.communicate(timeout=PATIENCE)
    assert lines == [*expected, "1\n", "2\n"] and rest == ""
    assert cat.returncode != 0 and "deleted" in said
