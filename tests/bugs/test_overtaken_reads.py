"""Reads that name no start, while the column's oldest rows are being dropped."""
import itertools

import fablock
import pytest

from known import promised
from links import Link
from peers import STUCK
from scene import PATIENCE
from servers import Server

ROW_POSITIONS = 3  # A numbered row takes so many words of a served column.


def numbers_of(rows):
    return [int(bytes(row)) for row in rows]


def overtaken_column(scene, rows, step):
    """A link to a column of numbered rows.
    At each request on it, `step` more are added, and as many dropped."""
    server = Server(scene, scene.region(), "--memory").start()
    table = scene.enter_context(fablock.Table(server.url))
    events, numbers = table.column("events"), itertools.count()

    def add(count):
        events.submit_many([b"%d\n" % next(numbers) for _ in range(count)])
        table.flush()

    def turn(connection, data):
        add(step)
        events.truncate(events.bounds()[0] + step * ROW_POSITIONS)

    add(rows)
    link = Link(scene, server)
    link.on_request = turn
    scene.callback(setattr, link, "on_request", lambda connection, data: None)
    return link


def read_with_no_start(link, **limits):
    try:
        return fablock.ColumnReader(link.url, "events").read(**limits)
    except fablock.errors.Truncated as error:
        promised(False, error)


@pytest.mark.parametrize("limits, fewest", [({}, 4000), ({"max_bytes": 10 * 8 * ROW_POSITIONS}, 10)])
def test_read_with_no_start_is_truncated(scene, limits, fewest):
    rows = read_with_no_start(overtaken_column(scene, rows=5000, step=20), **limits)
    end = rows.next // ROW_POSITIONS
    assert len(rows) >= fewest and numbers_of(rows) == list(range(end - len(rows), end))


def test_read_with_no_start_gives_truncated(scene):
    """Every row goes within one round trip, so none stays."""
    rows = read_with_no_start(overtaken_column(scene, rows=5, step=5))
    assert len(rows) == 0 and rows.next > 5 * ROW_POSITIONS


def test_cat_fails_beside_one_truncation(scene):
    status, said = scene.attempt("cat", overtaken_column(scene, rows=500, step=1).url, "events")
    promised(status == 0, said)
    numbers = list(map(int, said.split()))
    assert len(numbers) > 400 and numbers == list(range(numbers[0], numbers[-1] + 1))


def test_overtaken_follower_misses_last_rows(scene):
    region = scene.region()
    events = scene.enter_context(fablock.Table(region)).dataset("events", {"n": "int64"})
    follower = fablock.follow(region, {"events": 0})
    for _ in range(2):
        events.submit_many([(number,) for number in range(10)]).wait()
        events.drop_before(events.bounds()[1] - 5)
        with pytest.raises(fablock.errors.Truncated):
            follower.read(PATIENCE)
    events.append((99,))
    reached = 0
    while reached != events.bounds()[1]:
        news = follower.read(STUCK)
        promised(news, f"the follower is idle at row {reached}")
        reached = news["events"].stop
