"""Measures the figures of docs/performance.md. Each cell is the range over three seeds."""

import argparse
import os

from . import real_time, tables, valkey
from .plots import plots
from .runs import EFFORT, Runner, build_baseline

PARTS = {
    part.__name__: part
    for part in (
        tables.simulated,
        tables.highest_rate,
        tables.traces,
        tables.faults,
        tables.sizes,
        plots,
        real_time.round_trips,
        real_time.one_domain,
        real_time.processes,
        real_time.process_faults,
        real_time.main_job,
        valkey.valkey,
    )
}


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="scripts/compare",
        description=__doc__,
        epilog="\n".join(f"{name}: {part.__doc__}" for name, part in PARTS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--only", nargs="+", choices=PARTS, default=list(PARTS), metavar="PART")
    parser.add_argument(
        "--jobs", type=int, default=os.cpu_count(), help="simulations at a time; each may take 4 GB"
    )
    parser.add_argument("--quick", action="store_true", help="one seed, and runs a tenth as long")
    options = parser.parse_args()
    if options.quick:
        EFFORT.seeds, EFFORT.share = (1,), 0.1
    if {"simulated", "traces", "processes"} & set(options.only):
        build_baseline()
    for name in options.only:
        print(f"{PARTS[name](Runner(options.jobs))}\n", flush=True)


main()
