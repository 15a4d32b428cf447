"""Calls keep their deadlines, and heed a Stop, while a word server is silent."""
import pytest

from known import known_bug, promised
from links import Link
from peers import STUCK, Peer, outcomes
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
    promised("hung" not in (ends := outcomes(peers, STUCK)), ends)


@known_bug(steady=False)
def test_append_outwaits_silent_server(scene):
    dirtying = "with keys.domain.lock() as guard: guard.mark_dirty()"
    all_return(cut_short(scene, "keys.append(b'row', 0.5)", range(6), dirtying))


@known_bug(steady=False)
@pytest.mark.parametrize("call", ["table.settle(token, 0.5)", "fablock.read_all([keys], 0.5)"])
def test_locked_reads_outwait_silent_server(scene, call):
    all_return(cut_short(scene, call, range(1, 7)))


@known_bug(steady=False)
@pytest.mark.parametrize("call", ["table.domain('new', 4096, 0.5)", "table.remove('keys', 0.5)",
                                  "fablock.append_all([keys, values], [b'k', b'v'], 0.5)"])
def test_deadlines_ignored_by_begun_calls(scene, call):
    all_return(cut_short(scene, call, [1, 2, 4, 7, 11]))


@known_bug(steady=False)
def test_backup_ignores_deadline(scene):
    call = f"table.back_up(f'{scene.folder}/backup{{os.getpid()}}', 0.5)"
    all_return(cut_short(scene, call, range(4, 24, 4)))


@known_bug(steady=False)
def test_failing_call_outwaits_deadline(scene):
    """A call that gives back the locks it got overruns its deadline by no more than 250 ms."""
    blocking = "blocker = threading.Thread(target=lambda: globals().update(held=values.domain.lock()))\n" \
               "blocker.start(); blocker.join()"
    peers = cut_short(scene, "fablock.append_all([keys, values], [b'k', b'v'], 0)", range(12), blocking)
    assert not {"done", "hung"} & set(outcomes(peers))
    promised((slowest := max(peer.ended - peer.began for peer in peers)) < 1.5, f"it took {slowest:.1f} s")


@known_bug(steady=False)
def test_seatless_reads_ignore_deadline_and_stop(scene):
    server = Server(scene, scene.region(), "--memory").start()
    scene.fablock("append", server.url, "events", stdin="a row")
    reader = Peer(scene)
    reader.run(f"plain = fablock.DomainReader({server.url!r}, 'events')")
    reader.run(f"column = fablock.ColumnReader({server.url!r}, 'events')")
    server.process.pause()
    assert reader.attempt("plain.peek([(0, 8)], 0.2)") != "done"
    took = reader.ended - reader.began
    stopped = reader.attempt("""
        with fablock.Stop() as stop:
            threading.Timer(0.2, stop.request).start()
            column.read()
    """)
    promised(took < 1.5 and stopped == "Cancelled", f"a peek took {took:.1f} s, and a Stop gave {stopped}")
