"""Workers take over each other's sources, from a predecessor that is dead, paused or still running."""

import json
import signal
from contextlib import ExitStack
from pathlib import Path

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, eventually, outcome, start_script
from audit.faults.server import Server, url
from audit.workload import PATIENCE, run_command

NAMES = [f"rows/{index}" for index in range(10)]  # So many that a server's steward gets the rows.
BURST, BURSTS = 5, 100

# Each row is its offset and its worker's process. Once at work, it prints the offsets that it was given.
WORKER = f"""
import json, os
sources = [table.column(name, 1 << 20).source("counter") for name in {NAMES}]
given = [source.offset for source in sources]
try:
    for step in range(1, {BURST * BURSTS} + 1):
        for source, first in zip(sources, given):
            source.submit(b"%d %d" % (first + step, os.getpid()), offset=first + step)
        if step % {BURST} == 0:
            table.flush()
        if step == {BURST * 10}:
            print(json.dumps(given), flush=True)
except fablock.SourceClosed:
    os._exit(0)
"""


def take_over(drill: Drill, region: Path | str, signals: list[signal.Signals]) -> None:
    given: dict[int, list[int]] = {}
    with ExitStack() as stack:
        workers = []
        for number in [*signals, signal.SIGCONT]:
            worker = stack.enter_context(start_script(region, WORKER))
            stack.callback(worker.kill)
            assert worker.stdout
            given[worker.pid] = json.loads(worker.stdout.readline())
            worker.send_signal(number)
            workers.append(worker)
            for earlier in workers[:-1]:
                earlier.send_signal(signal.SIGCONT)
        for worker in workers:
            worker.wait(PATIENCE)
    with fablock.Table(region) as table:
        for index, name in enumerate(NAMES):
            firsts = [offsets[index] for offsets in given.values()]
            lasts = [*firsts[1:], firsts[-1] + BURST * BURSTS]
            stretches = zip(given, firsts, lasts)
            rows = [b"%d %d" % (n + 1, pid) for pid, first, last in stretches for n in range(first, last)]
            found = [bytes(row) for row in fablock.ColumnReader(region, name).read()]
            drill.expect(f"{region}: {name} has each offset once, from its own worker", found == rows, True)
            listed = eventually(lambda: table.column(name).sources()["counter"])
            drill.expect(f"{region}: the offset of {name}", listed, len(rows))


def successors_go_on_exactly(drill: Drill) -> None:
    signals = [signal.SIGKILL, signal.SIGCONT] * 2
    take_over(drill, drill.region("sources-mapped", 2000), signals)
    take_over(drill, drill.region("sources-direct", 2000, "--fabric", "direct"), signals)
    with Server(drill.region("sources-served", 2000)) as server:
        take_over(drill, url([server.port]), [*signals, signal.SIGSTOP])


def restore_closes_them(drill: Drill) -> None:
    with Server(drill.region("sources-restored", NEVER_DEAD_MS)) as server:
        region = url([server.port])
        with fablock.Table(region) as table:
            source = table.column("rows").source("counter")
            source.append(b"before", offset=1)
            run_command("restore", region, check=True)
            passing = ("revoked", "unavailable")
            late = eventually(lambda: source.append(b"after", offset=2).position, passing=passing)
            drill.expect("a row after the restore", late, "source_closed", "refused")
        with fablock.Table(region, independent=True) as table:
            drill.expect("its offset", outcome(lambda: table.column("rows").source("counter").offset), 1)
