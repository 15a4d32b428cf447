"""The tables of the performance page that come from real processes, one run at a time."""

from dataclasses import dataclass

from .runs import EFFORT, Report, Runner, bench
from .tables import (
    HEADER, RATE_AND_WAITS, RECOVERIES, TREES, WAITS_WITH_FAULTS, figure, markdown, rate_and_waits,
    side_by_side, spread,
)


@dataclass(frozen=True)
class Load:
    title: str
    flags: str = ""
    locks: tuple[str, ...] = ("fablock", "tuned", "none")


LOADS = (
    Load("Headline", locks=("fablock", "tuned", *TREES, "baseline", "none")),
    Load("No charge for accesses", "--profile free"),
    Load("128 processes", "--peers 128"),
    Load("1,500,000/s offered", "--rate 1.5e6"),
)


def processes(_: Runner) -> str:
    """Real processes. It needs 32 idle cores."""
    reports: dict[tuple[Load, str], list[Report]] = {
        (load, lock): [] for load in LOADS for lock in load.locks
    }
    for seed in EFFORT.seeds:
        for (load, lock), runs in reports.items():
            runs.append(bench(lock, f"--fabric shm --seconds 3 {load.flags}", seed))
    columns = {
        "`lock()` p50 (µs)": "lock_p50_us",
        "p99 wait (µs)": "wait_p99_us",
        "Passed from the call": "max_bypass_from_call",
    }
    rows = [
        [
            load.title if lock == load.locks[0] else "",
            lock,
            spread(rate / 1000 for rate in figure(runs, "acquires_per_s")),
            *(spread(figure(runs, key)) for key in columns.values()),
        ]
        for (load, lock), runs in reports.items()
    ]
    beats = spread(figure(reports[LOADS[0], "fablock"], "heartbeat_cpu_percent"))
    table = markdown(["Load", "Lock", "Held (1,000/s)", *columns], rows)
    return f"{table}\n\nAt the headline load a peer's heartbeats and watching take {beats}% of a core."


def main_job(_: Runner) -> str:
    """Each way to add a row, on real processes. It needs 32 idle cores."""
    loads = {
        "Idle cores": "",
        "Beside 4 busy programs": "--busy 4",
        "Beside 32 busy programs": "--busy 32",
        "Columns truncated as they fill": "--consume",
        "One fault a second": "--faults kill,pause,restart --fault-rate 1 --seconds 10",
    }
    ways = [("fablock", "submit"), ("fablock", "append"), ("fablock", "lock"), ("tuned", "submit"),
            ("none", "submit")]
    cases = {
        (title, lock, api): (lock, f"--fabric shm --seconds 3 --api {api} {flags}")
        for title, flags in loads.items() for lock, api in ways
    }
    reports = Runner(1).reports(cases.values())
    rows = [[*names, *rate_and_waits(reports[case])] for names, case in cases.items()]
    return markdown(["Load", "Lock", "Call", *RATE_AND_WAITS], rows)


def one_domain(_: Runner) -> str:
    """64 peers that all lock one domain, through a word server on this machine."""
    case = ("fablock", "--fabric tcp --domains 1 --rate 8000 --seconds 2 --timeout-ms 200")
    rates = figure(Runner(1).reports([case])[case], "acquires_per_s")
    return f"64 peers take one domain {spread(rates)} times a second through a loopback server."


def process_faults(_: Runner) -> str:
    """Real processes with one fault a second. It needs 32 idle cores."""
    flags = "--fabric shm --seconds 26 --faults kill,pause,restart --fault-rate 1"
    runs = [bench("fablock", flags, seed) for seed in EFFORT.seeds]
    measures = {
        **WAITS_WITH_FAULTS,
        **RECOVERIES,
        "Private memory of a peer (MB)": "private_mb_per_peer",
    }
    rows = [[title, *(spread(figure([run], key)) for run in runs)] for title, key in measures.items()]
    return markdown(["Measure", *(f"Seed {seed}" for seed in EFFORT.seeds)], rows)


def round_trips(_: Runner) -> str:
    """Round trips to a word server on this machine."""
    flags = "--fabric tcp --rate 1000 --zipf 0 --seconds 1"
    reports = Runner(1).reports((lock, flags) for lock in ("fablock", *TREES, "bakery", "tuned"))
    measures = {"Idle acquire": "round_trips_per_acquire", "Whole append": "round_trips_per_append"}
    header = HEADER[: HEADER.index("Limit")]
    rows = [
        side_by_side(title, {lock: figure(runs, key) for (lock, _), runs in reports.items()})[: len(header)]
        for title, key in measures.items()
    ]
    return markdown(header, rows)
