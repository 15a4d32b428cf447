"""Reads that take no lock, from a word server that is far away or gone."""
import pytest

from known import promised
from links import Link
from peers import Peer
from scene import PATIENCE
from servers import Server


def near_and_far(scene, opening, round_trip=0.02):
    """Two peers, each with `events` open."""
    server = Server(scene, scene.region(domains=16, size="16G"), "--memory").start()
    peers = Peer(scene, server.url), Peer(scene, Link(scene, server, round_trip=round_trip).url)
    for peer in peers:
        peer.run(f"events = {opening}")
    return peers


def test_truncations_hang_distant_reader(scene):
    """A read gets its answer, however often the column is truncated."""
    writer, reader = near_and_far(scene, "table.column('events')")
    writer.begin("""
        while True:
            events.append(b'row')
            with events.domain.lock() as guard:
                guard.truncate()
            time.sleep(0.002)
    """)
    for _ in range(10):
        promised(reader.attempt("events.bounds()") == "done", "it hangs")


def test_a_distant_reader_keeps_its_timeout_beside_truncations_of_several_columns(scene):
    writer, reader = near_and_far(scene, "table.column('events')")
    writer.begin("while True: events.append(b'row'); fablock.truncate_all([events]); time.sleep(0.002)")
    assert reader.attempt("events.bounds(timeout=1)") != "hung"


def test_a_distant_reader_never_sees_half_of_a_transaction(scene):
    """Each transaction replaces the column's one row, so it never has none or two."""
    writer, reader = near_and_far(scene, "table.column('events')")
    writer.run("events.append(b'row')")
    writer.begin("""
        while True:
            with events.domain.lock() as guard:
                fablock.Transaction().append(guard, b'row').truncate(guard, guard.rows().next).commit()
            time.sleep(0.002)
    """)
    seen = [reader.run("events.bounds()") for _ in range(10)]
    assert {tail - head for head, tail in seen} == {3}  # The words of one short frame.


def test_busy_dataset_starves_distant_reader(scene):
    """A snapshot can be taken while a writer appends rows and drops old ones."""
    writer, reader = near_and_far(scene, "table.dataset('events', {'number': 'int64'})")
    writer.run("for number in range(5): events.append((number,))")
    writer.begin("""
        while True:
            events.append((0,))
            events.drop_before(events.bounds()[1] - 5)
            time.sleep(0.005)
    """)
    for _ in range(8):
        promised(reader.attempt("len(events.snapshot())") == "done", "it starves")
        assert reader.value in (5, 6)


def test_batch_window_starves_distant_reader(scene):
    """The first block is always erased before the reader could look at it."""
    writer, reader = near_and_far(scene, "table.dataset('events', {'page': 'binary'}, 200 << 20)", 0.1)
    writer.run("for _ in range(50): events.append((bytes(500_000),))")
    writer.begin("while True: events.append((bytes(500_000),)); events.drop_before(events.bounds()[1] - 50)")
    for _ in range(3):
        promised(reader.attempt("len(events.snapshot())") == "done", "it starves")
        assert reader.value in (50, 51)


@pytest.mark.parametrize("call", [
    "events.append(snapshot, 0.5)",
    "with fablock.Stop() as stop: threading.Timer(0.5, stop.request).start(); events.append(snapshot)",
], ids=["timeout", "stop"])
def test_scan_hangs_without_server(scene, call):
    """A timeout or a `Stop` ends a call that reads a snapshot as an Arrow stream."""
    server = Server(scene, scene.region(), "--memory").start()
    peer = Peer(scene, server.url)
    peer.run("events = table.dataset('events', {'page': 'binary'}, 32 << 20)")
    peer.run("events.append((bytes(1 << 20),)); snapshot = events.snapshot()")
    server.process.end()
    promised(peer.attempt(call) in ("Timeout", "Cancelled"), "it waits for the server")


@pytest.mark.parametrize("timeout", [None, PATIENCE / 2])
def test_truncations_starve_read_all(scene, timeout):
    """The rows that it has seen are always gone before it could fetch them. Both columns get each row."""
    writer, reader = near_and_far(scene, "[table.column(name) for name in 'ab']")
    writer.run("fablock.append_all(events, [b'0', b'0'])")
    writer.begin("""
        for number in range(1, 1 << 60):
            kept = [column.bounds()[1] for column in events]
            fablock.append_all(events, [b'%d' % number] * 2)
            fablock.truncate_all(events, kept)
    """)
    for _ in range(3):
        outcome = reader.attempt(f"[list(map(int, rows)) for rows in fablock.read_all(events, {timeout})]")
        promised(outcome == "done", outcome)
        assert reader.value[0] == reader.value[1] and len(reader.value[0]) in (1, 2)
