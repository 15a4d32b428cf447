"""Calls keep their deadlines, and heed a Stop, while a word server is silent."""
import pytest

from known import promised
from links import Link
from peers import Peer, outcomes
from servers import Server

COLUMNS = "keys, values = table.column('keys'), table.column('values'); token = keys.append(b'row').token"


def cut_short(scene, call, counts, prepare="pass"):
    """For each count, a peer of a new region makes the call, and is cut off after so many requests."""
    peers = []
    for count in counts:
        server = Server(scene, scene.region(name=f"region{count}", domains=8, size="64M"), "--memory").start()
        link = Link(scene, server)
        peers.append(peer := Peer(scene, link.url))
        peer.run(COLUMNS)
        peer.run(prepare)
        link.cut_after(count, link.connection_of(peer))
        peer.begin(call)
    return peers


def all_return(peers):
    promised("hung" not in (ends := outcomes(peers)), ends)


def test_append_outwaits_silent_server(scene):
    dirtying = "with keys.domain.lock() as guard: guard.mark_dirty()"
    all_return(cut_short(scene, "keys.append(b'row', 0.5)", range(6), dirtying))


@pytest.mark.parametrize("call", ["table.settle(token, 0.5)", "fablock.read_all([keys], 0.5)"])
def test_locked_reads_outwait_silent_server(scene, call):
    all_return(cut_short(scene, call, range(1, 7)))


@pytest.mark.parametrize("call", ["table.domain('new', 4096, 0.5)", "table.remove('keys', 0.5)",
                                  "fablock.append_all([keys, values], [b'k', b'v'], 0.5)"])
def test_deadlines_ignored_by_begun_calls(scene, call):
    all_return(cut_short(scene, call, [1, 2, 4, 7, 11]))


def test_backup_ignores_deadline(scene):
    call = f"table.back_up(f'{scene.folder}/backup{{os.getpid()}}', 0.5)"
    all_return(cut_short(scene, call, range(4, 24, 4)))


@pytest.mark.parametrize("call", ["column.read()", "plain.peek([(0, 8)], None)", "fablock.Table(url)",
                                  "fablock.ColumnReader(url, 'events')"])
def test_seatless_reads_ignore_deadline_and_stop(scene, call):
    server = Server(scene, scene.region(), "--memory").start()
    scene.fablock("append", server.url, "events", stdin="a row")
    reader = Peer(scene)
    reader.run(f"url = {server.url!r}")
    reader.run("plain, column = fablock.DomainReader(url, 'events'), fablock.ColumnReader(url, 'events')")
    server.process.pause()
    reader.run("stop = fablock.Stop()")
    stopped = reader.attempt(f"with stop: threading.Timer(0.2, stop.request).start(); {call}")
    promised(stopped == "Cancelled", f"a Stop gave {stopped}")
