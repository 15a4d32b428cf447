"""A loss of power after the kernel has written back only some of a region's pages."""
import contextlib
import pathlib

import fablock
import pytest

from known import promised
from peers import Peer
from volumes import BLOCK, Volume, needs_volumes

pytestmark = needs_volumes


class Outage:
    """`on_disk` has run and is on the disk. `stored` is what the file had then."""

    def __init__(self, scene, on_disk, *options, domains=4):
        self.scene, self.volume = scene, Volume(scene)
        self.region = scene.region(*options, name="volume/region", peers=4, domains=domains, size="16M")
        self.worker = Peer(scene, self.region)
        self.worker.run(on_disk)
        self.volume.write_back()
        self.stored = pathlib.Path(self.region).read_bytes()

    def page_of(self, data):
        return self.stored.index(data) // BLOCK * BLOCK

    def strike(self, start, end, journal=True):
        """Only those bytes are written back. Gives the restored table."""
        self.worker.process.pause()
        self.volume.write_back_pages(self.region, start, end)
        if journal:
            self.volume.commit_journal()
        self.volume.drop_out()
        self.worker.process.end()
        self.volume.remount()
        self.report = self.scene.fablock("restore", "--accept-loss", self.region)
        return self.scene.enter_context(fablock.Table(self.region))


@pytest.mark.parametrize("written", ["all but the journal", "only the domain"])
def test_power_loss_gives_new_domain_deleted_bytes(scene, written):
    outage = Outage(scene, """
        def make(name):
            with table.domain(name, 65536).lock() as guard:
                guard.write(0, name.upper().encode() * 16384)
        make("old0")
    """)
    outage.worker.run("table.remove('old0'); make('new0')")
    if written == "only the domain":
        table = outage.strike(outage.page_of(b"OLD0"), outage.page_of(b"OLD0") + 65536)
    else:
        table = outage.strike(0, len(outage.stored), journal=False)
    for name in table.list():
        with table.lock(name) as guard:
            found = guard.read(0, 4)
        promised(found in (name.upper().encode(), bytes(4)), f"{name} reads {found}")


def test_settle_confirms_lost_row_after_truncation(scene):
    outage = Outage(scene, "events = table.column('events', 65536); events.append(b'FIRST')")
    token = outage.worker.run("str(events.append(b'LOST').token)")
    table = outage.strike(0, outage.page_of(b"FIRST"))
    events = table.column("events")
    rows = events.read(skip_damage=True)
    survived = b"LOST" in map(bytes, rows)  # The kernel may write back more by itself.
    events.truncate(rows.next)
    try:
        promised(table.settle(token) == survived, "a row that nobody could read was confirmed")
    except fablock.Truncated:
        pass


def test_full_restored_column_overwrites_confirmed_rows(scene):
    outage = Outage(scene, "events = table.column('events', 16384)")
    outage.worker.run("for _ in range(10): events.append(b'EARLY')")
    outage.stored = pathlib.Path(outage.region).read_bytes()
    events, confirmed = outage.strike(0, outage.page_of(b"EARLY")).column("events"), []
    with contextlib.suppress(fablock.errors.ColumnFull):
        for row in (b"row %d" % number for number in range(1000)):
            events.append(row)
            confirmed.append(row)
    found = [row for row in map(bytes, events.read(skip_damage=True)) if row != b"EARLY"]
    promised(found == confirmed and len(found) > 200, f"{len(found)} of {len(confirmed)} rows are there")


def test_power_loss_halves_transaction_unnamed(scene):
    outage = Outage(scene, """
        table.column("inbox", 65536).append(b"ORDER")
        table.column("done", 65536).append(b"EARLIER")
    """, "--stripes", 2, domains=32)
    outage.worker.run("""
        with table.lock_all(["inbox", "done"]) as (inbox, done):
            fablock.Transaction().truncate(inbox, inbox.rows().next).append(done, b"ORDER").commit()
    """)
    table = outage.strike(0, min(map(outage.page_of, (b"ORDER", b"EARLIER"))) + BLOCK)
    rows = [bytes(row) for name in ("inbox", "done") for row in table.column(name).read(skip_damage=True)]
    promised(rows.count(b"ORDER") == 1, rows)
