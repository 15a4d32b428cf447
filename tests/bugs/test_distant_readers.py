"""Reads that take no lock, from a word server that is far away or gone."""
import pytest

from known import known_bug, promised
from links import Link
from peers import STUCK, Peer
from servers import Server


def near_and_far(scene, opening):
    """Two peers, each with `events` open."""
    server = Server(scene, scene.region(domains=16, size="16G"), "--memory").start()
    peers = Peer(scene, server.url), Peer(scene, Link(scene, server, round_trip=0.02).url)
    for peer in peers:
        peer.run(f"events = {opening}")
    return peers


@known_bug(steady=False)
def test_truncations_hang_distant_reader(scene):
    """A read keeps to its timeout, however often the column is truncated."""
    writer, reader = near_and_far(scene, "table.column('events')")
    writer.begin("while True: events.append(b'row'); fablock.truncate_all([events]); time.sleep(0.002)")
    promised(reader.attempt("events.bounds(timeout=1)", STUCK) != "hung", "it outlasts its timeout")


@known_bug(steady=False)
def test_busy_dataset_starves_distant_reader(scene):
    """A snapshot can be taken while a writer appends rows and drops old ones."""
    writer, reader = near_and_far(scene, "table.dataset('events', {'number': 'int64'})")
    writer.begin("""
        for number in range(100_000):
            events.append((number,))
            events.drop_before(max(0, number - 5))
            time.sleep(0.005)
    """)
    for _ in range(4):
        outcome = reader.attempt("len(events.snapshot(timeout=3))", STUCK)
        promised(outcome == "done", outcome)


@known_bug(steady=False)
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
    promised(peer.attempt(call, STUCK) != "hung", "it waits for the server")
