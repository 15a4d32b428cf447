"""Limits of bytes and of age, while writers are killed, and a held snapshot."""

import json
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, outcome, start_script
from audit.faults.fleet import await_condition
from audit.faults.server import Server, url
from audit.workload import PATIENCE

NAMES = [f"rows/{index}" for index in range(10)]  # So many that a server's steward gets the rows.
LIMIT, DOMAIN_BYTES, ROW_BYTES = 64 << 10, 1 << 20, 32
DAY = 86400
WRITERS, BURST, ROWS = 4, 10, 400

# Each row is its number and its writer's process, padded to ROW_BYTES. The writer says where the last of
# its first ROWS lie, and goes on.
WRITER = f"""
import json, os
columns = [table.column(name) for name in {NAMES}]
for step in range(1, {ROWS * 5 // 4}):
    sent = [column.submit((b"%d %d" % (step, os.getpid())).ljust({ROW_BYTES})) for column in columns]
    if step % {BURST} == 0:
        table.flush()
    if step == {ROWS}:
        print(json.dumps([each.wait().position for each in sent]), flush=True)
signal.pause()
"""


def regions(drill: Drill, name: str, dead_after_ms: int) -> Iterator[str]:
    yield str(drill.region(f"{name}-mapped", dead_after_ms))
    with Server(drill.region(f"{name}-served", dead_after_ms)) as server:
        yield url([server.port])


def kill_writers(region: str) -> dict[int, list[int]]:
    """Gives, for each writer, the position of its row number ROWS in each column."""
    confirmed = {}
    with ExitStack() as stack:
        writers = [stack.enter_context(start_script(region, WRITER)) for _ in range(WRITERS)]
        for writer in writers:
            stack.callback(writer.kill)
        for writer in writers:
            assert writer.stdout
            confirmed[writer.pid] = json.loads(writer.stdout.readline())
            writer.kill()
    return confirmed


def bytes_drop_only_the_surplus(drill: Drill) -> None:
    for region in regions(drill, "limited", 2000):
        with fablock.Table(region, lease=NEVER_DEAD_MS / 1000) as table:
            columns = [table.column(name, DOMAIN_BYTES) for name in NAMES]
            for column in columns:
                column.keep(bytes=LIMIT, seconds=DAY)
            confirmed = kill_writers(region)
            for index, (name, column) in enumerate(zip(NAMES, columns)):
                with column.domain.lock(PATIENCE) as guard:
                    guard.append(b"0 0".ljust(ROW_BYTES))
                    rows = column.read()
                numbers = defaultdict(list)
                for number, pid in (map(int, bytes(row).split()) for row in rows):
                    numbers[pid].append(number)
                runs = all(each == list(range(each[0], each[-1] + 1)) for each in numbers.values())
                drill.expect(f"{region}: each writer's rows in {name} run on with no gap", runs, True)
                head = column.bounds()[0]
                due = [pid for pid, positions in confirmed.items() if positions[index] >= head]
                lost = [pid for pid in due if ROWS not in numbers[pid]]
                drill.expect(f"{region}: writers whose confirmed row {name} has lost", lost, [])
                kept = len(rows) * (ROW_BYTES + (16 if region.startswith("tcp://") else 32))
                drill.expect(f"{region}: {name} keeps {kept} bytes", LIMIT * 3 // 4 <= kept <= LIMIT, True)


def age_drops_only_old_rows_that_nobody_holds(drill: Drill) -> None:
    for region in regions(drill, "expiring", NEVER_DEAD_MS):
        with fablock.Table(region) as table:
            held, young, old = (table.dataset(name, {"id": "int64"}, 4 << 20) for name in NAMES[:3])
            for dataset in (held, young, old):
                dataset.append((7,))
            with held.snapshot(hold=10 * PATIENCE):
                for dataset, seconds in [(held, 0.1), (young, DAY), (old, 1)]:
                    dataset.keep(seconds=seconds)
                await_condition(lambda: len(old.snapshot()) == 0, "the old row to go")
                drill.expect(f"{region}: rows that are held", len(held.snapshot()), 1)
                drill.expect(f"{region}: dropping them", outcome(lambda: held.drop_before(1)), "busy")
            await_condition(lambda: len(held.snapshot()) == 0, "the row to go once its hold has ended")
            drill.expect(f"{region}: rows that are young", len(young.snapshot()), 1)
