"""Readers that a drop or many restores overtake."""
import fablock

from files import find_all, flip
from known import promised, promised_outcome
from links import Link
from peers import Peer
from scene import eventually
from servers import Server


def test_large_read_with_no_start_is_truncated(scene):
    """The link is cut once the server has sent a whole part, and has then answered `more` times."""
    server = Server(scene, scene.region(size="256M", domains=4), "--memory").start()
    writer, link = Peer(scene, server.url), Link(scene, server)
    writer.run("events = table.column('events', 48 << 20)")
    reader = Peer(scene)
    for more in range(3):
        writer.run("events.append(bytes(17 << 20)); events.append(bytes(17 << 20))")
        reader.run(f"events = fablock.ColumnReader({link.url!r}, 'events')")
        left = {"bytes": 17 << 20, "answers": more}

        def count(_, data):
            left["bytes"] -= len(data)

        def cut_when_due(*_):
            left["answers"] -= left["bytes"] <= 0
            if left["answers"] == -1:
                link.cut()

        link.on_reply, link.on_request = count, cut_when_due
        reader.begin("[len(row) for row in events.read()]")
        eventually(lambda: not link.replies.is_set())
        writer.run("events.truncate(events.append(b'kept').position)")
        link.mend()
        promised_outcome(reader.outcome(), bug="Truncated")
        assert reader.value in ([], [4])
        writer.run("events.truncate()")


def test_ninth_restore_loses_idle_cursor(scene):
    region, trial, cursor = scene.region(peers=2, domains=4), scene.folder / "trial", None
    scene.fablock("append", region, "events", stdin="row")
    for restores in range(1, 12):
        scene.fablock("backup", region, trial)
        scene.fablock("restore", trial)
        trial.unlink()
        scene.fablock("restore", region)
        try:
            cursor = fablock.ColumnReader(region, "events").read(cursor).next
        except fablock.errors.Truncated as error:
            promised(False, f"after {restores} restores: {error}")


def test_live_restore_names_false_losses(scene):
    server = Server(scene, scene.region(), "--memory").start()
    consumer = Peer(scene, server.url)
    consumer.run("""
        queue = table.dataset("queue", {"id": "int64"})
        queue.source("quiet").append((1,), 7)
        def consume():
            queue.append((2,))
            queue.drop_before(queue.bounds()[1])
        consume()
    """)
    consumer.begin("while True: consume()")
    status, said = scene.attempt("restore", Link(scene, server, 0.002).url)
    promised("would end with these losses" not in said, said)
    assert status == 0, said


def test_refused_live_restore_revokes_peers(scene):
    region = scene.region(domains=4, size="64M")
    with fablock.Table(region) as table:
        table.column("queue", 8 << 20).submit_many([b"row"] * 100_000 + [b"unlucky", b"last"]).wait()
    [at] = find_all(region, b"unlucky")
    flip(region, at, 0)
    server = Server(scene, region, "--memory").start()
    holder, consumer = Peer(scene, server.url).holding("job"), Peer(scene, server.url)
    consumer.run("queue = table.column('queue'); first = queue.bounds()[0]")
    consumer.begin("for rows in range(100_000): queue.truncate(first + rows); time.sleep(0.001)")
    status, said = scene.attempt("restore", server.url)
    assert status == 65 and "damaged rows" in said, said
    promised(holder.attempt("guard.write(0, b'mine')") == "done", holder.value)
