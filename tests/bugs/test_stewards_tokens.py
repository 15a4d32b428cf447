"""What `settle` and `fablock append` say of a row that was with a steward when its caller's time ran out."""
import json
import time

from known import promised
from links import Link
from peers import Peer
from scene import eventually
from servers import Server

import fablock

# Rows for many columns at once make a peer send them to a steward.
GET_BUSY = """
    columns, sent = [table.column(f"c{number}") for number in range(16)], table.append_counts.offered
    while table.append_counts.offered < sent + 200:
        for column in columns:
            column.submit(b"work")
        table.flush()
"""


def hold_at(link, direction, mark):
    link.on_request = lambda _, data: mark in data and direction.clear()


def token_from_a_steward(writer, link, row):
    """Appends to `events` while the answers are held back. Gives None if the row went another way."""
    writer.run(GET_BUSY)
    hold_at(link, link.replies, row)
    writer.run(f"""
        token = None
        try:
            events.append({row}, timeout=1)
        except (fablock.UnknownOutcome, fablock.Timeout) as error:
            token = getattr(error, "token", None)
    """)
    link.on_request = lambda *_: None
    link.mend()
    token = writer.run("token")
    return token if token and int(token.split("-")[1], 16) >= 1 << 21 else None


def start_writer(scene):
    server = Server(scene, scene.region(size="1G")).start()
    link = Link(scene, server)
    writer = Peer(scene, link.url)
    writer.run("events = table.column('events'); events.append(b'start')")
    return server, link, writer


def test_failed_commit_spoils_next_token(scene):
    server, link, writer = start_writer(scene)
    hold_at(link, link.requests, b"never lands")
    writer.begin("events.append(b'never lands' * 100)")
    eventually(lambda: link.is_cut)
    scene.fablock("revoke", "--pid", writer.process.pid, server.url)
    link.on_request = lambda *_: None
    link.mend()
    assert writer.outcome() != "done"
    scene.fablock("append", server.url, "events", stdin="repairs the column")
    token = eventually(lambda: token_from_a_steward(writer, link, b"in doubt"))
    assert writer.run(f"table.settle({token!r})")
    writer.process.end()
    scene.fablock("restore", server.url)  # It wipes the verdict.
    answer = scene.attempt("settle", server.url, token)
    promised(answer == (0, "committed\n"), answer)


def test_settle_calls_restored_stewards_row_corrupt(scene):
    server, link, writer = start_writer(scene)
    backup = scene.folder / "backup"
    scene.fablock("backup", server.url, backup)
    writer.run("for _ in range(20): events.append(b'after the backup')")
    token = eventually(lambda: token_from_a_steward(writer, link, b"in doubt"))
    writer.process.end()
    scene.fablock("restore", "--above", 1 << 30, backup)
    answer = scene.attempt("settle", backup, token)
    promised(answer == (1, "not committed\n"), answer)


def test_append_prints_epoch_zero(scene):
    server, link, writer = start_writer(scene)
    command = scene.spawn("append", "--json", "--lines", "-w", 3, link.url, "c0")
    for _ in range(3):
        writer.run(GET_BUSY)
        command.say("finds the steward")
        assert "position" in command.hear()
    hold_at(link, link.replies, b"in doubt")
    command.say("in doubt")
    eventually(lambda: not link.replies.is_set())
    command.pause()
    link.on_request = lambda *_: None
    link.mend()
    time.sleep(3.2)
    command.resume()
    receipt = json.loads(command.hear())
    rows = fablock.ColumnReader(server.url, "c0").read(receipt["position"], 1)
    assert bytes(rows[0]) == b"in doubt\n"
    promised(receipt["epoch"] == rows.epochs()[0], receipt)
    assert scene.attempt("settle", server.url, receipt["token"]) == (0, "committed\n")
