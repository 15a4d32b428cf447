"""Rows and tokens of a served region that has gone back to an older copy."""
import signal

import fablock

from files import copy
from known import known_bug, promised
from links import Link
from peers import Peer
from scene import eventually
from servers import Server, url_of
from test_stewards_tokens import GET_BUSY, token_from_a_steward


def restore_past_truncated_column(scene):
    """Gives the region's URL, and what its restore said."""
    region = scene.region("--stripes", 2, peers=4, domains=8, size="32M")
    servers = [Server(scene, f"{region}.{stripe}", "--stripe", stripe) for stripe in (0, 1)]
    for server in servers:
        copy(region, server.path)
        server.start()
    url, victim, old = url_of(*servers), servers[1], scene.folder / "old"

    def order(row):
        with fablock.Table(url) as table:
            # Domains take the stripes in turn, so of the last three only the ledger is on stripe 1.
            _, orders, _, queue, ledger = map(table.column, ("a", "orders", "b", "queue", "ledger"))
            fablock.append_all([orders, queue, ledger], [row] * 3)
            queue.truncate()

    order(b"first")
    victim.process.end(signal.SIGTERM)
    copy(victim.path, old)
    victim.start()
    order(b"second")
    victim.process.end(signal.SIGTERM)
    copy(old, victim.path)
    victim.start()
    said = scene.fablock("restore", "--accept-loss", "--above", 10**9, url)
    assert scene.fablock("cat", url, "ledger") == "first"
    return url, said


def test_restore_names_row_that_it_may_have_halved(scene):
    _, said = restore_past_truncated_column(scene)
    promised("orders: it keeps 2 rows" in said, said)


@known_bug
def test_restore_halves_row_past_truncated_column(scene):
    url, _ = restore_past_truncated_column(scene)
    promised(scene.fablock("cat", url, "orders") == "first", "the second order is in one column only")


def test_restored_backup_denies_committed_row(scene):
    region, backup = scene.region(size="1G", peers=1), scene.folder / "backup"
    scene.fablock("restore", region)  # Its lives now start where a restored backup's do.
    server = Server(scene, region).start()

    def send_in_doubt(row, rows_before):
        """Gives the writer, the row's token, and the number of the parcel that took it to a steward."""
        link = Link(scene, server)
        writer = Peer(scene, link.url)
        writer.run("events = table.column('events'); events.append(b'start')")
        writer.run(GET_BUSY)
        send_singly(writer, rows_before)

        def committed_token():
            token = token_from_a_steward(writer, link, row)
            return token and writer.run(f"table.settle({token!r})") and token

        token = eventually(committed_token)
        return writer, token, int(token.split("-")[3], 16) % (1 << 32)

    def send_singly(writer, count):
        writer.run(f"for _ in range({count}): columns[0].submit(b'work').wait()")

    writer, token, old_parcel = send_in_doubt(b"the payment", 100)
    writer.process.end()
    scene.fablock("backup", server.url, backup)
    server.process.end(signal.SIGTERM)
    backup.rename(region)
    scene.fablock("restore", region)
    server.start()
    # A life with the same number dies just short of that parcel.
    writer, _, parcel = send_in_doubt(b"another", 0)
    send_singly(writer, old_parcel - parcel - 8)
    writer.process.end()
    answer = scene.attempt("settle", server.url, token)
    promised(answer == (0, "committed\n"), answer)
