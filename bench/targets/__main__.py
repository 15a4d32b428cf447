"""Measures the main job against its targets, on this machine, which should have 32 idle cores.

Times are in ms. `first` is the p99 of the first second, `none` the p99 with no lock, `sync` the longest
sync, and `cpu` the microseconds that peers and servers spent on a row. A verdict goes by the worst seed.
The exit status is 1 if any run found a wrong answer, and otherwise 0, whatever was missed.
"""

import argparse
import sys
from pathlib import Path

from .programs import NoFigure, Trial, Violation
from .rows import ROWS, Cell, Row


def parse() -> tuple[argparse.Namespace, list[Row]]:
    parser = argparse.ArgumentParser(
        prog="scripts/compare targets", description=__doc__,
        epilog="\n".join(f"{row.name:24}{row.target}" for row in ROWS),
        formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", metavar="ROW", help="a row, or a group such as mirrors [all]")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3], help="[1 2 3]")
    parser.add_argument("--limit", type=float, help="seconds for each run [90 to 300, by the row]")
    parser.add_argument("--disk", type=Path, default=Path("/var/tmp"), help="for servers' files [/var/tmp]")
    parser.add_argument("--log", type=Path, help="add each run's command and output to this file")
    parser.add_argument("--quick", action="store_true", help="loads a tenth as long, to try the command")
    options = parser.parse_args()
    if not options.disk.is_dir():
        parser.error(f"--disk {options.disk} is not a folder")
    named = {name: [row for row in ROWS if name in (row.name, row.name.split("/")[0])]
             for name in options.rows}
    for name in (name for name, rows in named.items() if not rows):
        parser.error(f"there is no row or group {name}; --help lists them")
    return options, [row for rows in named.values() for row in rows] or list(ROWS)


def verdict(row: Row, cells: list[Cell]) -> str:
    if not row.target:
        return ""
    return f"{row.target}: {'met' if all(cell.met for cell in cells) else 'MISSED'}"


def main() -> int:
    options, rows = parse()
    cells: dict[Row, list[Cell]] = {row: [] for row in rows}
    status = 0
    # The rows take turns, so that a noisy minute hits them alike.
    for seed in options.seeds:
        for row in cells:
            share = 0.1 if options.quick else 1
            trial = Trial(seed, options.limit or row.limit_s, share, options.disk, options.log)
            try:
                cell = row.measure(trial)
            except NoFigure as cause:
                cell = Cell(str(cause), False)
            except Violation as cause:
                cell, status = Cell(f"WRONG: {cause}", False), 1
            cells[row].append(cell)
            print(f"{row.name}, seed {seed}: {cell.text}", file=sys.stderr, flush=True)
    for row, measured in cells.items():
        print(f"{row.name} | {' | '.join(cell.text for cell in measured)} | {verdict(row, measured)}")
    return status


sys.exit(main())
