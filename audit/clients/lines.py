"""Watches a holder's domains through the word servers, by the layout in docs/region-format.md.

A look at a few lock records takes one round trip. So it bounds the end of a sweep far more closely than a
look by `fablock top`, which reads every domain, and takes next to nothing from the sweep.
"""

import random
import struct
import time
from dataclasses import dataclass

from audit.wire import LARGEST_READ, Connection, reading

LINE, PAGE = 64, 4096
LINES_BEFORE_SLOTS = 6
FIRST_PEERS_AT, QUOTAS = 21, 49 * LINE
LINES_IN_A_RUN = LARGEST_READ // LINE
SAMPLE = 32

EPOCH, OWNED, DIRTY = (1 << 48) - 1, 1 << 48, 1 << 105  # In a record.
LIFE, INSIDE = (1 << 32) - 1, 1 << 78 | 1 << 79 | 1 << 162  # In a slot: waiting, claiming or dashing.


def payload(cell: bytes) -> int:
    """A cell's 184 bits, or 0 while it is being written."""
    if len(set(cell[7::8])) > 1:
        return 0
    half = cell[32:] if cell[7] & 1 else cell[:32]
    return int.from_bytes(half[:7] + half[24:25] + half[8:15] + half[25:26] + half[16:23], "little")


@dataclass
class Look:
    began: int
    ended: int
    cells: dict[int, int]


class Lines:
    def __init__(self, stripes: list[Connection]) -> None:
        self._stripes = stripes

    def look(self, lines: list[int]) -> Look:
        runs = []
        for number, stripe in enumerate(self._stripes):
            own = [line for line in lines if line // stripe.stripe_bytes == number]
            runs += [(stripe, own[at:][:LINES_IN_A_RUN]) for at in range(0, len(own), LINES_IN_A_RUN)]
        began = time.monotonic_ns()
        for stripe, run in runs:
            stripe.send(stripe.run(*(reading(line, LINE) for line in run)))
        content = b"".join(stripe.answer() for stripe, _ in runs)
        ended = time.monotonic_ns()
        cells = (payload(cell) for cell, in struct.iter_unpack(f"{LINE}s", content))
        return Look(began, ended, dict(zip((line for _, run in runs for line in run), cells)))

    def records_held_by(self, seat: int, life: int) -> list[int]:
        first = self._stripes[0]
        header = first.ask(first.run(reading(0, LINE)))
        seats, domains, stripes, shape = struct.unpack_from("<IIII", header, 24)
        in_a_stripe = domains // stripes + 1  # The catalogue's lock is one more.
        fixed, of_slots = LINES_BEFORE_SLOTS * LINE, seats * LINE

        def places(end: int, size: int) -> list[int]:
            start = (end - in_a_stripe * size) // PAGE * PAGE
            return [i % stripes * first.stripe_bytes + start + i // stripes * size
                    for i in range(domains + 1)]

        if shape >> FIRST_PEERS_AT:  # A region for servers has a quota, and its slots lie apart.
            domains = struct.unpack_from("<I", first.ask(first.run(reading(QUOTAS, LINE))), 8)[0]
            first_slots = places(first.table_bytes, of_slots)
            records = places(first_slots[0], fixed)
        else:
            records = places(first.table_bytes, fixed + of_slots)
            first_slots = [record + fixed for record in records]
        record_of = {slot + seat * LINE: record for slot, record in zip(first_slots, records)}
        slots = self.look(list(record_of)).cells
        return [record_of[line] for line, slot in slots.items() if slot & LIFE == life and slot & INSIDE]

    def await_freed(self, records: list[int], deadline: int) -> tuple[int, int, list[int]]:
        """When one was last known not to be free and dirty, when all had been seen so, and their epochs."""
        left = random.sample(records, len(records))
        epochs: list[int] = []
        unfinished, count = 0, SAMPLE
        while True:
            look = self.look(left[:count])
            freed = {line for line, record in look.cells.items() if record & (OWNED | DIRTY) == DIRTY}
            epochs += [look.cells[line] & EPOCH for line in freed]
            left = [line for line in left if line not in freed]
            if len(freed) < len(look.cells):
                unfinished = look.began
                time.sleep(0.001)
            if not left or look.ended > deadline:
                return unfinished, look.ended, epochs
            count = len(left) if len(freed) == len(look.cells) else SAMPLE
