"""The targets of the main job that one machine can measure. docs/performance.md explains them."""

import math
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from .programs import BIN, MEMORY, NoFigure, Report, Trial


@dataclass(frozen=True)
class Cell:
    text: str
    met: bool = True
    p99_ms: float = math.inf


Measure = Callable[[Trial], Cell]
Load = Callable[[Trial, float], Report]  # At a rate.


@dataclass(frozen=True)
class Row:
    name: str
    target: str  # Empty for a row that is only there to compare with.
    measure: Measure
    limit_s: float = 90  # For each run.


def number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def rate_text(rate: float) -> str:
    return f"{number(rate / 1e6)}M" if rate >= 999_500 else f"{number(rate / 1e3)}k"


def on_memory(flags: str, cores: int | None = None) -> Load:
    return lambda trial, rate: trial.bench(f"--fabric shm {flags} --rate {rate}", 3, cores)


def mirrored(flags: str, cores: int | None = None) -> Load:
    common = "--fabric tcp --mirrors 3 --durable --api submit --dead-after-ms 500"
    return lambda trial, rate: trial.bench(f"{common} {flags} --rate {rate}", 10, cores)


def rival(layout: str, flags: str = "", cores: int | None = None) -> Load:
    return lambda trial, rate: trial.rival(layout, f"{flags} --rate {rate}", 10, cores)


def judge(report: Report, rate: float, most_p99_ms: float) -> Cell:
    """A rate is held if 99% of it is committed, with no timeout and no healthy peer revoked."""
    p99_ms = report.get("wait_p99_us", report["commit_p99_us"]) / 1e3
    faults = report.get("faults", {})
    struck = any(faults.values())
    # A dead peer offers nothing.
    kept_up = report["appends_per_s"] >= (0.97 if struck else 0.99) * rate
    troubles = {"timeouts": report["timeouts"], "revoked": 0 if struck else report.get("revocations", 0)}
    words = [f"{rate_text(report['appends_per_s'])}/s", f"p99 {number(p99_ms)}",
             f"first {number(report['first_second_p99_us'] / 1e3)}"]
    if report.get("longest_sync_ms") is not None:
        words.append(f"sync {number(report['longest_sync_ms'])}")
        words.append(f"cpu {number(report['total_cpu_us_per_append'])}")
    words += [f"{count} {name}" for name, count in troubles.items() if count]
    return Cell(" ".join(words), kept_up and not any(troubles.values()) and p99_ms <= most_p99_ms, p99_ms)


def at_rate(load: Load, rate: float, most_p99_ms: float = math.inf) -> Measure:
    return lambda trial: judge(load(trial, rate), rate, most_p99_ms)


def beside_no_lock(flags: str, most_p99_ms: float = math.inf, rate: float = 4e5) -> Measure:
    """The run with no lock shows how much of the tail is the machine's."""
    def measure(trial: Trial) -> Cell:
        cell = at_rate(on_memory(flags), rate, most_p99_ms)(trial)
        floor = at_rate(on_memory(f"{flags} --lock none"), rate)(trial)
        return Cell(f"{cell.text} none {number(floor.p99_ms)}", cell.met, cell.p99_ms)
    return measure


def highest(load: Load, millions: Sequence[float], most_p99_ms: float, least: float = 0) -> Measure:
    """Bisects the rates, and shows the highest that was held and the lowest that was not."""
    def measure(trial: Trial) -> Cell:
        low, high = -1, len(millions)
        held, missed = "none held", ""
        while high - low > 1:
            middle = (low + high) // 2
            rate = millions[middle] * 1e6
            try:
                cell = at_rate(load, rate, most_p99_ms)(trial)
            except NoFigure as cause:
                cell = Cell(str(cause), False)
            if cell.met:
                low, held = middle, f"held {cell.text}"
            else:
                high, missed = middle, f"; not {rate_text(rate)}: {cell.text}"
        return Cell(held + missed, low >= 0 and millions[low] * 1e6 >= least)
    return measure


def at_most(run: Callable[[Trial], Report], **limits: float) -> Measure:
    def measure(trial: Trial) -> Cell:
        report = run(trial)
        return Cell(", ".join(number(report[key]) for key in limits),
                    all(report[key] <= most for key, most in limits.items()))
    return measure


def reading(trial: Trial) -> Cell:
    speeds = [trial.scale(f"--bytes {size}")["read_gb_per_s"] for size in (64, 65536)]
    table = trial.in_folder(MEMORY, [str(BIN / "fablock-dataset-costs"), "--batches", "65536", "--folder"])
    # The first pair is the write's, and the next that of a column of 8-byte integers.
    speeds.append(float(re.findall(r"([\d.]+)/[\d.]+", table)[1]))
    return Cell(", ".join(map(number, speeds)), all(got >= least for got, least in zip(speeds, (3.5, 10, 8))))


def simulated(flags: str, seconds: float) -> Callable[[Trial], Report]:
    return lambda trial: trial.bench(f"--fabric sim {flags}", seconds, warm_up=0)


LARGE = "--peers 256 --domains 65536"
WIDE = (0.1, 0.2, 0.4, 1, 2, 3, 4)
NARROW = (0.05, 0.1, 0.2, 0.6, 1.2, 1.8, 2.4)
FAST = (0.4, 0.6, 0.8, 1, 1.4, 2, 2.8, 4, 5.6, 8, 11, 16, 20, 32, 60)
FAULTS = "--faults kill,pause,restart --fault-rate 1"
SLACK = 1.1  # A floor may be lost by a tenth.

ROWS = (
    Row("mirrors/headline", "p99 20", at_rate(mirrored("--servers 4"), 4e5, 20)),
    Row("mirrors/mixed", "p99 60", at_rate(mirrored("--servers 4 --mix"), 4e5, 60)),
    Row("mirrors/rate", "2M/s at p99 60", highest(mirrored("--servers 4"), WIDE, 60, 2e6)),
    Row("mirrors/large", "1M/s at p99 100", at_rate(mirrored(f"--servers 4 {LARGE}"), 1e6, 100), limit_s=180),
    Row("mirrors/7-cores", "1.2M/s at p99 60", highest(mirrored("--peers 8", cores=7), NARROW, 60, 1.2e6)),
    Row("rivals/nats", "", at_rate(rival("--nats --stripes 4"), 4e5)),
    Row("rivals/nats-per-host", "", at_rate(rival("--nats --stripes 4", "--stream-per-host"), 4e5)),
    Row("rivals/nats-unsynced", "", at_rate(rival("--nats --stripes 4 --unsynced"), 4e5)),
    Row("rivals/nats-rate", "", highest(rival("--nats --stripes 4"), WIDE, 60)),
    Row("rivals/nats-7-cores", "", highest(rival("--nats --stripes 1 --peers 8", cores=7), NARROW, 60)),
    Row("rivals/valkey", "", at_rate(rival("--valkey --stripes 4"), 4e5)),
    Row("rivals/valkey-append", "", at_rate(rival("--valkey --stripes 4", "--api append"), 4e5)),
    *(Row(f"memory/{api}{name}", f"p99 {most}", beside_no_lock(f"--api {api} {flags}", most))
      for api in ("lock", "append")
      for name, flags, most in (("", "", 0.5), ("-steal", "--steal 5", 30), ("-busy", "--busy 32", 20))),
    Row("memory/submit-rate", "8M/s at p99 20", highest(on_memory("--api submit"), FAST, 20, 8e6)),
    Row("memory/direct-rate", "16M/s at p99 20", highest(on_memory("--api submit --direct"), FAST, 20, 16e6)),
    Row("memory/large-400k", "p99 10", at_rate(on_memory(f"--api submit {LARGE}"), 4e5, 10), limit_s=120),
    Row("memory/large", "4M/s at p99 50", at_rate(on_memory(f"--api submit {LARGE}"), 4e6, 50), limit_s=120),
    Row("memory/one-column", "p99 200",
        at_rate(on_memory("--api submit --peers 200 --domains 1", cores=8), 1e4, 200)),
    Row("memory/reading", "3.5, 10, 8 GB/s", reading),
    Row("memory/million", "15 s, 3 s, 400 MB", limit_s=180, measure=at_most(
        lambda trial: trial.scale("--domains 1048576"), create_s=15, open_s=3, private_mb=400)),
    Row("floors/acquire", "6 accesses", at_most(
        simulated("--rate 1000 --zipf 0", 1), accesses_per_acquire=6)),
    Row("floors/reacquire", "2 accesses", at_most(
        simulated("--peers 1 --domains 1 --rate 1000", 1), accesses_per_reacquire=2)),
    Row("floors/sim", "p99 10 us", at_most(simulated("", 1), wait_p99_us=10 * SLACK)),
    Row("floors/sim-256", "p99 12 us", limit_s=300, measure=at_most(
        simulated(f"{LARGE} --zipf 0.8 --rate 4e6", 0.1), wait_p99_us=12 * SLACK)),
    Row("floors/submit", "p99 0.4", beside_no_lock("--api submit", 0.4 * SLACK)),
    Row("floors/submit-faults", "p99 0.5", beside_no_lock(f"--api submit {FAULTS}", 0.5 * SLACK)),
    Row("floors/submit-busy", "p99 8.3", beside_no_lock("--api submit --busy 32", 8.3 * SLACK)),
    Row("floors/idle", "1% of a core", at_most(
        lambda trial: on_memory("--api submit")(trial, 64), heartbeat_cpu_percent=SLACK)),
    Row("floors/backlog", "84 MB", at_most(
        lambda trial: on_memory("--api submit")(trial, 20e6),
        private_mb_per_peer=84 * SLACK)),
    Row("floors/round-trips", "1, 2", at_most(
        lambda trial: trial.bench("--fabric tcp --zipf 0 --rate 1000", 1),
        round_trips_per_acquire=1, round_trips_per_append=2)),
    Row("harness/20M", "p99 2", at_rate(on_memory("--api submit --lock atomic"), 20e6, 2)),
    Row("harness/60M", "p99 2", at_rate(on_memory("--api submit --lock atomic"), 60e6, 2), 180),
)
