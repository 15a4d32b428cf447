"""Ties, transactions, datasets and growth through Python, and what they leave when they are refused."""

from collections.abc import Callable

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, eventually, outcome
from audit.workload import PATIENCE, run_command

SCHEMA = {"id": "int8", "name": "string"}


def tied_calls_end_with_the_guard(drill: Drill) -> None:
    region = drill.region("ties", NEVER_DEAD_MS)
    with fablock.Table(region, host="leader") as table:
        column, dataset = table.column("rows"), table.dataset("events", SCHEMA)
        for ending in ("not_held", "revoked"):
            guard = table.lock("lead")
            tied_column, tied_dataset = column.under(guard), dataset.under(guard)
            tied_column.append(b"in time")
            tied_dataset.append((1, "in time"))
            if ending == "revoked":
                run_command("revoke", "--of-host", "leader", region, check=True)
                eventually(lambda: table.find("lead").name)
            else:
                guard.unlock()
            calls: dict[str, Callable[[], object]] = {
                "append": lambda: tied_column.append(b"late"),
                "submit": lambda: tied_column.submit(b"late").wait(PATIENCE),
                "truncate": lambda: fablock.truncate_all([tied_column]),
                "add to a dataset": lambda: tied_dataset.append((2, "late")),
                "submit to a dataset": lambda: tied_dataset.submit((2, "late")).wait(PATIENCE),
                "drop": lambda: tied_dataset.drop_before(1),
            }
            for name, call in calls.items():
                drill.expect(f"{name} under a guard that is {ending}", outcome(call), ending)
        outcome(guard.unlock)
        outcome(table.flush)
        drill.expect("what is left", [len(column.read()), list(dataset.bounds())], [2, [0, 2]])


def refused_transactions_leave_nothing(drill: Drill) -> None:
    with fablock.Table(drill.region("transactions", NEVER_DEAD_MS)) as table:
        plain, rows = table.domain("plain", 1 << 20), table.domain("rows", 4096)
        fablock.Column(rows).append(b"kept")
        last_steps: dict[str, Callable[[fablock.Transaction], fablock.Transaction]] = {
            "a write past the end": lambda steps: steps.write(guard, plain.size - 1, b"xx"),
            "too much": lambda steps: steps.write(guard, 8, bytes(plain.size // 2 + 1)),
            "a row that does not fit": lambda steps: steps.append(column, bytes(8192)),
            "a write to a column": lambda steps: steps.write(column, 0, b"x"),
            "a truncation past the tail": lambda steps: steps.truncate(column, 1 << 20),
        }
        for name, last_step in last_steps.items():
            with table.lock_all(["plain", "rows"]) as (guard, column):
                steps = fablock.Transaction().write(guard, 0, b"half").append(column, b"half")
                refusal = outcome(lambda: last_step(steps).commit().position)
            drill.expect(name, refusal, "out_of_range", "column_full", "invalid_argument")
            seen = plain.peek([(0, 4)])
            left = [seen[0].hex(), seen.dirty, len(fablock.Column(rows).read())]
            drill.expect(f"after {name}", left, ["00000000", False, 1])


def refused_rows_leave_nothing(drill: Drill) -> None:
    with fablock.Table(drill.region("typed", NEVER_DEAD_MS)) as table:
        dataset = table.dataset("events", SCHEMA, 1 << 16)
        dataset.append((0, "kept"))
        refusals: list[tuple[str, tuple[object, ...], str]] = [
            ("a value that does not fit its type", (300, "b"), "invalid_argument"),
            ("a row that is short", (2,), "invalid_argument"),
            ("more than there is room for", (1, "a" * 100_000), "invalid_argument"),
        ]
        for name, row, expected in refusals:
            drill.expect(name, outcome(lambda: dataset.append(row).position), expected)
        drill.expect("a drop past the end", outcome(lambda: dataset.drop_before(2)), "out_of_range")
        other = outcome(lambda: table.dataset("events", SCHEMA | {"id": "int64"}).schema)
        drill.expect("another schema", other, "invalid_argument")
        drill.expect("what is left", list(dataset.bounds()), [0, 1])


def full_domains_can_grow(drill: Drill) -> None:
    region = drill.region("growth", NEVER_DEAD_MS)
    with fablock.Table(region) as table:
        column, _ = table.column("rows", 4096), table.domain("neighbour", 4096)
        reader, count = fablock.ColumnReader(region, "rows"), 0
        while outcome(lambda: column.append(b"row").position) != "column_full":
            count += 1
        drill.expect("past the pool's size", outcome(lambda: column.domain.grow(1 << 40)), "pool_full")
        run_command("grow", region, "rows", "8K", check=True)
        column.append(b"row")
        drill.expect("old handles", [len(column.read()), len(reader.read())], [count + 1] * 2)
