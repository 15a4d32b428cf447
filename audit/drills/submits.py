"""The limits of a peer's queue, and that no submission fails in silence."""

from concurrent.futures import ThreadPoolExecutor

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, outcome, start_script
from audit.workload import PATIENCE, run_command

QUEUED_FOR_A_COLUMN = 4 << 20
SUBMISSION_BYTES = 512

SUBMIT_AND_EXIT = """
column = table.column("rows")
for number in range(500):
    column.submit(b"%d " % number)
print(flush=True)
"""


def full_queue_takes_nothing(drill: Drill) -> None:
    region, size = drill.region("backlog", NEVER_DEAD_MS), 60_000
    fitting = QUEUED_FOR_A_COLUMN // (size + SUBMISSION_BYTES)
    with fablock.Table(region) as table, fablock.Table(region, host="holder") as holder:
        column, other = table.column("rows", 1 << 23), table.column("other")
        with holder.lock("rows"):
            rows = [bytes([number]) * size for number in range(fitting + 2)]
            done = [outcome(lambda: column.submit(row, 0.05).done()) for row in rows]
            drill.expect("while the column is held", done, [False] * fitting + ["timeout"] * 2)
            drill.expect("another column", outcome(lambda: other.submit(b"row").wait(PATIENCE).position), 0)
            drill.expect("flush", outcome(lambda: table.flush(0.05)), "timeout")
        drill.expect("flush, once it is free", outcome(lambda: table.flush(PATIENCE)), None)
        drill.expect("the rows", [row[0] for row in column.read()], list(range(fitting)))


def failures_are_told(drill: Drill, name: str = "flushed") -> None:
    with fablock.Table(drill.region(name, NEVER_DEAD_MS)) as table:
        column = table.column("rows", 4096)
        sent = [column.submit(bytes(size)) for size in (3000, 3000, 10)]
        drill.expect("flush", outcome(lambda: table.flush(PATIENCE)), "column_full")
        receipts = [outcome(lambda: each.wait(PATIENCE).position) for each in sent]
        drill.expect("the receipts", receipts, [0, "column_full", 48])
        drill.expect("the next flush", outcome(lambda: table.flush(PATIENCE)), None)
        table.remove("rows")
        late = outcome(lambda: column.submit(b"row").wait(PATIENCE).position)
        drill.expect("a deleted column", late, "deleted")
        outcome(table.flush)


def failures_are_told_to_a_pools_job(drill: Drill) -> None:
    with ThreadPoolExecutor(1) as pool:
        pool.submit(failures_are_told, drill, "flushed-in-a-pool").result()


def closing_flushes(drill: Drill) -> None:
    region = drill.region("closing", NEVER_DEAD_MS)
    with fablock.Table(region, host="holder") as holder:
        guard = holder.lock("rows")
        with start_script(region, SUBMIT_AND_EXIT) as script:
            assert script.stdout
            script.stdout.readline()
            guard.unlock()
    rows = run_command("cat", region, "rows").stdout.split()
    drill.expect("rows that were queued at the exit", rows == [str(number) for number in range(500)], True)
