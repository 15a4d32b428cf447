"""Another peer, which no fault touches. It fills the region, and sees what a call has done to it."""
import contextlib
import os
import zlib

import fablock
from call_table.row import DOMAINS, ROW, SIZE


class Witness:
    def __init__(self, region, folder):
        self.table, self.folder, self.guards = fablock.Table(region), folder, ()
        # The stripes get the domains in turn.
        self.events, self.values = self.table.column("events", SIZE), self.table.column("values", SIZE)
        self.orders = self.table.dataset("orders", {"page": "binary"}, SIZE)
        for name in "gap1", "plain", "gap2", "spare":
            self.table.domain(name, SIZE)
        self.domains = {name: self.table.find(name) for name in DOMAINS}
        for target, row in (self.events, ROW), (self.orders, (ROW,)):
            target.keep()
            target.source("feed").append(row, 1)
        self.values.append(ROW)
        self.before = self.facts()

    def facts(self):
        sizes = self.table.list()
        facts = {
            "new": "new" in sizes, "spare": "spare" in sizes, "size": sizes["plain"],
            "backup": os.path.exists(f"{self.folder}/backup"), "region": self.opens(f"{self.folder}/other"),
            "plain": zlib.crc32(self.domains["plain"].peek([(0, len(ROW))])[0]),
            "schema": self.table.dataset("orders").schema,
            "sources": [each.sources() for each in (self.events, self.orders)],
            "limits": [each.retention() for each in (self.events, self.orders)],
            "consumer": ".consumer/new" in sizes and len(self.table.column(".consumer/new").read()) > 0,
            "cursors": ".consumer/old" in sizes and self.has_moves(self.table.column(".consumer/old")),
        }
        return facts | {name: getattr(self, name).bounds() for name in ("events", "values", "orders")}

    @staticmethod
    def has_moves(log):
        """Only an opening's row has the column's name."""
        return any(b"events" not in bytes(row) for row in log.read())

    @staticmethod
    def opens(region):
        with contextlib.suppress(fablock.errors.NotFound, fablock.errors.BadRegion), fablock.Table(region):
            return True
        return False

    def changes(self):
        return [name for name, fact in self.facts().items() if fact != self.before[name]]

    def hold_all_but(self, spared):
        self.guards = self.table.lock_all(name for name in DOMAINS if name != spared)

    def release(self):
        for guard in self.guards:
            guard.unlock()

    def take_turns(self, names):
        for name in names:
            with contextlib.suppress(fablock.errors.Deleted):
                self.domains[name].lock().unlock()

    def take_every_lock(self):
        self.take_turns(DOMAINS)
        self.table.domain("probe", 4096)  # It takes the catalogue's.
        self.table.remove("probe")
