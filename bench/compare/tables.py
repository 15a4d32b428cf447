"""The tables of the performance page that come from the simulator."""

import subprocess
import sys
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from .runs import BUILD, EFFORT, Report, Runner, bench, growth

PUBLISHED = ("bakery", "tournament", "triangle", "request")
TREES = ("tournament", "triangle")
TRACES = BUILD / "traces"
WAITS_WITH_FAULTS = {
    "p99 wait, one fault a second (µs)": "wait_p99_us",
    "p99.9 wait, one fault a second (µs)": "wait_p999_us",
}
RECOVERIES = {
    "Revocation to next grant, median (ms)": "regrant_p50_ms",
    "Revocation to next grant, worst (ms)": "regrant_max_ms",
    "Kill to next grant, host survives, median (ms)": "outages/kill_host_survives/p50_ms",
    "Kill to next grant, host survives, worst (ms)": "outages/kill_host_survives/max_ms",
    "Kill to next grant, host lost, worst (ms)": "outages/kill_host_lost/max_ms",
}


@dataclass(frozen=True)
class Row:
    title: str
    flags: str
    key: str = "wait_p99_us"
    rivals: tuple[str, ...] = (*PUBLISHED, "tuned", "ticket", "baseline")


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def spread(values: Iterable[float]) -> str:
    ordered = sorted(values)
    if not ordered:
        return "–"
    return "–".join(dict.fromkeys((number(ordered[0]), number(ordered[-1]))))


def figure(reports: Sequence[Report], key: str) -> list[float]:
    """A key may be a path, such as outages/pause/max_ms. A run in which it never happened is left out."""
    values = []
    for report in reports:
        *folders, name = key.split("/")
        for folder in folders:
            report = report.get(folder, {})
        if report.get(name) is not None:
            values.append(report[name])
    return values


RATE_AND_WAITS = ("Appends (1,000/s)", "p50 commit (ms)", "p99 commit (ms)")


def rate_and_waits(reports: Sequence[Report]) -> list[str]:
    keys = "appends_per_s", "commit_p50_us", "commit_p99_us"
    return [spread(value / 1000 for value in figure(reports, key)) for key in keys]


def markdown(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in (header, ["---"] * len(header), *rows))


def side_by_side(title: str, values: dict[str, list[float]], more_is_better: bool = False) -> list[str]:
    def cell(lock: str) -> str:
        return spread(values.get(lock, []))

    published = [lock for lock in PUBLISHED if values.get(lock)]
    best = min(
        published, key=lambda lock: -min(values[lock]) if more_is_better else max(values[lock]), default=""
    )
    return [
        title,
        cell("fablock"),
        f"{cell(best)} {best}".strip(),
        cell("tuned"),
        cell("ticket"),
        cell("baseline"),
    ]


HEADER = ("Measure", "fablock", "Best published", "`tuned`", "Limit", "0.1.0")


def compare(runner: Runner, rows: Sequence[Row]) -> str:
    reports = runner.reports((lock, row.flags) for row in rows for lock in ("fablock", *row.rivals))
    lines = []
    for row in rows:
        values = {lock: figure(reports[lock, row.flags], row.key) for lock in ("fablock", *row.rivals)}
        lines.append(side_by_side(row.title, values))
    return markdown(HEADER, lines)


def simulated(runner: Runner) -> str:
    """The main job in virtual time."""
    idle = "--domains 64 --zipf 0 --rate 5000 --seconds 0.05 --peers"
    quick = ("bakery", *TREES, "tuned", "ticket", "baseline")
    large = "--peers 256 --domains 65536 --zipf 0.8 --seconds 0.1 --rate"
    rows = [
        Row(f"Accesses to acquire, idle, {n} peers", f"{idle} {n}", "accesses_per_acquire", quick)
        for n in (8, 64, 1024)
    ]
    rows += [
        Row("Median wait, headline load (µs)", "--seconds 0.5", "wait_p50_us"),
        Row("p99 wait, headline load (µs)", "--seconds 0.5"),
        Row("p99.9 wait, headline load (µs)", "--seconds 0.5", "wait_p999_us"),
        Row("p99 wait, Zipf 1.2 (µs)", "--seconds 0.5 --zipf 1.2"),
        Row("p99 wait, `overlapped` (µs)", "--seconds 0.5 --profile overlapped"),
        Row("p99 wait, 256 peers, 4 M/s (µs)", f"{large} 4e6", rivals=(*TREES, "tuned", "ticket")),
        Row("p99 wait, 256 peers, 8 M/s (µs)", f"{large} 8e6", rivals=("tuned", "ticket")),
    ]
    return compare(runner, rows)


def highest_rate(runner: Runner) -> str:
    """The highest rate with a p99 wait of at most 100 us and no miss, by bisection to within 2%."""

    def search(job: tuple[str, int]) -> float:
        lock, seed = job
        low, high = 0.05, 12.8
        while high > 1.02 * low:
            rate = (low * high) ** 0.5
            report = bench(lock, f"--rate {rate * 1e6:.0f} --seconds {min(0.5, 0.5 / rate):.3f}", seed)
            low, high = (
                (rate, high) if report["wait_p99_us"] <= 100 and not report["timeouts"] else (low, rate)
            )
        return low

    locks = ("fablock", *TREES, "tuned", "ticket")
    rates = runner.map(search, [(lock, seed) for lock in locks for seed in EFFORT.seeds])
    values = {lock: [rates[lock, seed] for seed in EFFORT.seeds] for lock in locks}
    return markdown(
        HEADER, [side_by_side("Highest rate with p99 ≤ 100 µs (M/s)", values, more_is_better=True)]
    )


def traces(runner: Runner) -> str:
    """Each kind of traffic that bench/traces/generate.py makes."""
    generate = [sys.executable, "bench/traces/generate.py", str(TRACES), "--seconds", EFFORT.length(0.5)]
    subprocess.run(generate, stdout=subprocess.DEVNULL, check=True)
    rivals = (*TREES, "request", "tuned", "baseline")
    rows = [
        Row(f"p99 wait, {path.stem.replace('_', ' ')} (µs)", f"--trace {path}", rivals=rivals)
        for path in sorted(Path(TRACES).glob("*.csv"))
    ]
    affine = f"--trace {TRACES}/host_affine.csv"
    rows.append(Row("Accesses to acquire again", affine, "accesses_per_reacquire", rivals))
    rows.append(Row("Accesses for its challenger", affine, "accesses_per_challenge", rivals))
    return compare(runner, rows)


def faults(runner: Runner) -> str:
    """The headline load with faults, in virtual time."""
    rare, often = (f"--seconds 6 --faults kill,pause,restart --fault-rate {rate}" for rate in (1, 6))
    # Faults are also aimed at waiters and repairers, which rivals do not show, so waits are not compared.
    rows = [Row(title, rare, key, ()) for title, key in WAITS_WITH_FAULTS.items()]
    rows += [Row(title, often, key, (*TREES, "tuned")) for title, key in RECOVERIES.items()]
    return compare(runner, rows)


def sizes(runner: Runner) -> str:
    """Costs against the numbers of peers and domains, in virtual time."""
    shapes = [
        (2, 4096),
        (8, 64),
        (8, 4096),
        (64, 64),
        (64, 4096),
        (64, 65536),
        (256, 4096),
        (256, 65536),
        (1024, 4096),
    ]
    columns = {
        "acquire_accesses": "Acquire",
        "open_accesses": "Open",
        "create_accesses": "Create",
        "join_ms": "Join (ms)",
        "heartbeat_percent": "Beats (% of a core)",
        "reclaim_ms": "Reclaim (ms)",
        "table_mb": "Table (MB)",
    }
    done = runner.map(lambda job: growth(*job), [(*shape, seed) for shape in shapes for seed in EFFORT.seeds])
    rows = [
        [
            *(f"{count:,}" for count in shape),
            *(spread(done[(*shape, seed)][key] for seed in EFFORT.seeds) for key in columns),
        ]
        for shape in shapes
    ]
    return markdown(["Peers", "Domains", *columns.values()], rows)
