"""Plots of the p99 wait in the simulator."""

from collections.abc import Mapping

import matplotlib.pyplot as pyplot

from .runs import Runner
from .tables import TREES, figure

LOCKS = ("fablock", "tuned", *TREES, "ticket")


def plot(runner: Runner, path: str, label: str, loads: Mapping[float, str]) -> str:
    """The worst seed's p99 wait for each lock at each load."""
    reports = runner.reports((lock, flags) for lock in LOCKS for flags in loads.values())
    picture, axes = pyplot.subplots(figsize=(7, 4), layout="constrained")
    for lock in LOCKS:
        waits = [max(figure(reports[lock, flags], "wait_p99_us")) for flags in loads.values()]
        axes.loglog(list(loads), waits, marker="o", label=lock, linewidth=3 if lock == "fablock" else 1.2)
    axes.set(xlabel=label, ylabel="p99 wait (µs)", ylim=(1, 1000))
    axes.set_xticks(list(loads), [f"{load:g}" for load in loads])
    axes.minorticks_off()
    axes.grid(alpha=0.3)
    axes.legend()
    picture.savefig(path, dpi=110)
    return f"![p99 wait against {label}]({path})"


def plots(runner: Runner) -> str:
    """The p99 wait against load and against peers, written into build/."""
    rates = (0.1, 0.2, 0.4, 0.8, 1.2, 1.6, 2, 2.5, 3, 4)
    by_rate = {rate: f"--rate {rate}e6 --seconds {min(0.5, 0.4 / rate):.3f}" for rate in rates}
    by_peers = {
        float(n): f"--peers {n} --rate {min(6250 * n, 400_000)} --seconds 0.3"
        for n in (8, 16, 32, 64, 128, 256, 512, 1024)
    }
    return "\n".join(
        [
            plot(runner, "build/p99-by-load.png", "million acquires a second", by_rate),
            plot(runner, "build/p99-by-peers.png", "peers", by_peers),
        ]
    )
