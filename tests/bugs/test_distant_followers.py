"""Readers and timekeepers that are far from the server, beside a writer that is near it."""
import time

import fablock

from known import promised, promised_outcome
from links import Link
from peers import STUCK, Peer
from scene import within
from servers import Server


def near_and_far(scene, round_trip=0.04):
    server = Server(scene, scene.region(size="2G", domains=4), "--memory").start()
    return Peer(scene, server.url), Link(scene, server, round_trip).url


def write_steadily(writer, row):
    """Submits 20,000 rows a second to its `events`, for 25 s."""
    writer.begin(f"""
        began = time.monotonic()
        for burst in range(12_500):
            time.sleep(max(0, began + burst / 500 - time.monotonic()))
            for _ in range(40):
                events.submit({row!r})
    """)
    time.sleep(1)


def test_steady_rows_starve_distant_follower(scene):
    writer, far = near_and_far(scene)
    writer.run("events = table.dataset('events', {'text': 'string'}, 1 << 29)")
    follower = fablock.follow(far, {"events": 0})
    write_steadily(writer, ("x" * 600,))
    promised(all(follower.read(STUCK) for _ in range(3)), "the follower gave neither a row nor an error")


def test_overtaken_follower_never_gets_a_row(scene):
    writer, far = near_and_far(scene)
    writer.run("events = table.column('events', 1 << 26); events.keep(bytes=1 << 25)")
    writer.run("for _ in range(60): events.submit_many([bytes(600)] * 1000).wait()")
    reader = Peer(scene)
    reader.run(f"follower = fablock.follow({far!r}, {{'events': 0}})")
    write_steadily(writer, bytes(600))
    seen = {reader.attempt("len(follower.read())") for _ in range(6)}
    assert seen <= {"done", "Truncated"}
    promised("done" in seen, "the follower was overtaken again at each read")


def test_joint_rows_and_truncations_hang_distant_reader(scene):
    writer, far = near_and_far(scene, 0.02)
    reader = Peer(scene, far)
    for peer in writer, reader:
        peer.run("columns = [table.column('first'), table.column('second')]")
    writer.begin("""
        ends = []
        while True:
            fablock.append_all(columns, [b"row", b"row"])
            ends.append([column.bounds()[1] for column in columns])
            if len(ends) > 500:
                [column.truncate(end) for column, end in zip(columns, ends.pop(0))]
    """)
    time.sleep(1)
    for turn in range(20):
        outcome = reader.attempt(f"columns[{turn % 2}].bounds(timeout=1)", STUCK)
        promised_outcome(outcome, "done", "Timeout", bug="hung")


def test_distant_timekeeper_stops_all_expiry(scene):
    server = Server(scene, scene.region(size="2G", domains=4), "--memory").start()
    Peer(scene, Link(scene, server, 0.04).url).run("""
        table.dataset("events", {"text": "string"}, 1 << 29).keep(seconds=1)
        table.column("sessions").keep(seconds=1)
        time.sleep(3)  # It is the only peer, and so becomes the timekeeper.
    """)
    writer, other = Peer(scene, server.url), Peer(scene, server.url)
    writer.run("events = table.dataset('events')")
    write_steadily(writer, ("x" * 600,))
    other.run("time.sleep(2); sessions = table.column('sessions'); sessions.append(b'row')")
    promised(within(2 * STUCK, lambda: not other.run("len(sessions.read())")),
             "a quiet column's row has not expired")
