"""Open bugs of rows that go through a word server."""
import threading
import time

import fablock

from files import find_all, overwrite, peek
from known import known_bug, needs_namespaces, promised, promised_outcome
from links import Link
from peers import STUCK, Peer
from records import LINE
from scene import eventually, within
from servers import Server
from test_costly_calls import meter
from test_distant_followers import near_and_far
from volumes import fill, small_disk


def test_busy_limited_dataset_starves_distant_reader(scene):
    """Each row is a block, which is dropped within one of the follower's round trips."""
    def has_news():
        outcome = reader.attempt("len(follower.read(1))")
        assert outcome in ("done", "Truncated", "Timeout", "Unavailable"), outcome
        return outcome != "done" or reader.value > 0

    writer, far = near_and_far(scene, 0.02)
    writer.run("events = table.dataset('events', {'page': 'binary'}, 1 << 28)")
    writer.run("events.keep(bytes=1 << 20)")
    writer.run("for _ in range(10): events.append((bytes(500_000),))")
    reader, start = Peer(scene), writer.run("events.bounds()[1]")
    writer.run("for _ in range(10): events.append((bytes(500_000),))")
    writer.begin("while True: events.append((bytes(500_000),)); time.sleep(0.005)")
    reader.run(f"follower = fablock.follow({far!r}, {{'events': {start}}})")
    heard = within(STUCK, has_news)
    assert writer.outcome(0) == "hung", writer.value
    promised(heard, "the follower gave neither rows nor an error")


@known_bug(steady=False)
@needs_namespaces
def test_full_disk_leaves_revoked_peers_commit_unknown(scene):
    """The link is cut just as the row is committed, so the writer has to find that out later."""
    def cut_once_committed(connection, data):
        with looking:
            if link.on_reply is cut_once_committed and len(reader.read()) == 2:
                link.on_reply = lambda connection, data: None
                link.cut()

    looking = threading.Lock()
    disk = small_disk(scene, "16M")
    server = Server(scene, scene.region(name="disk/region", domains=8, peers=4), "--no-steward").start()
    link = Link(scene, server)
    writer, other = Peer(scene, link.url), Peer(scene, server.url)
    writer.run("events = table.column('events'); events.append(b'first')")
    other.run("spare = table.domain('spare')")
    seat, reader = writer.seat, fablock.ColumnReader(server.url, "events")
    link.on_reply = cut_once_committed
    writer.begin("events.submit(b'row').wait()")
    eventually(lambda: link.is_cut)
    scene.fablock("revoke", "-w", 50, server.url, seat)
    fill(disk)
    other.attempt("for _ in range(10_000): spare.lock(5).unlock()")  # This takes the server's last room.
    link.drop()
    link.mend()
    promised_outcome(writer.outcome(), bug="UnknownOutcome")


@known_bug(steady=False)
def test_append_after_death_in_shared_row_reads_every_record(scene):
    """Writers die at random steps of their rows, and damage then blanks the header of each one's last."""
    region = scene.region(size="64G", domains=20_000, peers=4)
    with fablock.Table(region) as table:
        table.domains([f"d{number}" for number in range(20_000)])
    for number in range(16):
        writer = Peer(scene, region)
        writer.run(f"columns = [table.column('d{number}'), table.column('d{100 + number}')]")
        append = f"fablock.append_all(columns, [b'decider', b'shared row {number:02}'])"
        writer.begin(f"{append}; print(flush=True)\nfor _ in range(5000): {append}").process.expect("")
        time.sleep(0.002)
        writer.process.end()
    rows = {peek(region, at, 13): at for at in find_all(region, b"shared row")}
    for last in rows.values():
        overwrite(region, last // LINE * LINE, bytes(LINE))
    link = Link(scene, Server(scene, region, "--memory").start())
    heir = Peer(scene, link.url)
    heir.run("columns = [table.column(f'd{100 + number}') for number in range(16)]")
    traffic = meter(link)
    for number in range(16):
        assert heir.attempt(f"columns[{number}].append(b'row')") in ("done", "Corrupt"), heir.value
    promised(traffic.bytes < 20_000 * 64, traffic)
