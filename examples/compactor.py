"""An elected compactor. Run `python compactor.py REGION` on several hosts: one leads, and the rest stand by.

Anybody appends rows such as b"pens 3" to the column `events`. The leader folds them into one row of the
column `totals`, which starts with how far it has read, and drops what that row replaces. A crash leaves
nothing to repair, and a leader that was paused and replaced can change neither column.
"""

import codecs
import re
import signal
import sys
import threading
import time

import fablock


def add(totals: dict[bytes, int], words: list[bytes]) -> bool:
    """All of the row or none. It is names and plain numbers, and every total must fit 64 bits."""
    if len(words) % 2 or not all(re.fullmatch(rb"[-+]?\d{1,19}", amount) for amount in words[1::2]):
        return False
    changed: dict[bytes, int] = {}
    for key, amount in zip(words[::2], words[1::2]):
        changed[key] = changed.get(key, totals.get(key, 0)) + int(amount)
    if fits := all(-(2**63) <= total < 2**63 for total in changed.values()):
        totals.update(changed)
    return fits


def lead(table: fablock.Table, stop: fablock.Stop) -> None:
    with stop, table.lock("leader/compactor") as office:
        office.mark_clean()  # The domain holds no data.
        lost = threading.Event()
        office.on_loss(lambda _: lost.set())
        print("leading in epoch", office.epoch, flush=True)
        events, summary = (table.column(name).under(office) for name in ("events", "totals"))

        totals: dict[bytes, int] = {}
        if known := summary.read():
            first, *words = bytes(known[-1]).split()
            if not add(totals, words):
                sys.exit("the last row of `totals` is not names and 64-bit numbers")
            # The last leader may have died before its truncation.
            fablock.truncate_all([events, summary], [int(first), known.positions()[-1]])

        while not lost.wait(0.005) and not stop.requested:
            if fresh := events.read():
                for row in map(bytes, fresh):
                    if not add(totals, row.removeprefix(codecs.BOM_UTF8).split()):
                        print("left out a row that is not names and 64-bit numbers:", row, file=sys.stderr)
                lines = [b"%d" % fresh.next, *(b"%s %d" % entry for entry in totals.items())]
                receipt = summary.append(b"\n".join(lines))
                fablock.truncate_all([events, summary], [fresh.next, receipt.position])


def main(region: str = "compactor.region", lease_ms: str = "10000") -> None:
    stop = fablock.Stop()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: stop.request())
    with fablock.Table(region, lease=int(lease_ms) / 1000) as table:
        while not stop.requested:
            try:
                lead(table, stop)
            except fablock.Cancelled:
                return
            except fablock.Error as error:  # Such as a revocation. The next leader goes on from `totals`.
                print(error, file=sys.stderr)
                time.sleep(0.05)


if __name__ == "__main__":
    main(*sys.argv[1:])
