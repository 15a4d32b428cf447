#!/usr/bin/env python3
"""Writes the benchmark's spread of traces, one CSV file for each kind of traffic."""

import argparse
import heapq
import itertools
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path


@dataclass(frozen=True, order=True)
class Row:
    at_us: float
    peer: int
    op: str = "append"
    domains: tuple[int, ...] = ()
    size: int = 64
    hold_us: float = 0

    def __str__(self) -> str:
        names = "+".join(f"column/{domain}" for domain in self.domains)
        return f"{self.at_us:.3f},{self.peer},{self.op},{names},{self.size},{self.hold_us:.1f}"


@dataclass
class Load:
    """The steady load that every kind of traffic departs from."""

    peers: int
    domains: int
    rate: float
    length_us: float
    chance: random.Random
    popularity: list[float] = field(init=False)

    def __post_init__(self) -> None:
        self.popularity = list(itertools.accumulate(rank**-0.99 for rank in range(1, self.domains + 1)))

    def popular_domain(self) -> int:
        return self.chance.choices(range(self.domains), cum_weights=self.popularity)[0]

    def rows(self, share: float = 1, start: float = 0, end: float = 1) -> Iterator[Row]:
        """Poisson appends at that share of the rate, between two fractions of the run."""
        at_us = start * self.length_us
        while (at_us := at_us + self.chance.expovariate(share * self.rate / 1e6)) < end * self.length_us:
            yield Row(at_us, self.chance.randrange(self.peers), domains=(self.popular_domain(),))


def moving_hot_set(load: Load) -> Iterator[Row]:
    """Ten times in the run, popularity jumps to other domains."""
    for row in load.rows():
        shift = int(10 * row.at_us / load.length_us) * (load.domains // 10)
        yield replace(row, domains=((row.domains[0] + shift) % load.domains,))


def bursts(load: Load) -> Iterator[Row]:
    """A tenth of the time at four times the mean rate, in twenty bursts."""
    for cycle in range(20):
        yield from load.rows(2 / 3, cycle / 20, (cycle + 0.9) / 20)
        yield from load.rows(4, (cycle + 0.9) / 20, (cycle + 1) / 20)


def flash_crowd(load: Load) -> Iterator[Row]:
    """For a tenth of the run, an extra third of the load falls on the coldest domain."""
    crowd = (replace(row, domains=(load.domains - 1,)) for row in load.rows(1 / 3, 0.45, 0.55))
    return iter(heapq.merge(load.rows(), crowd))


def host_affine(load: Load) -> Iterator[Row]:
    """Each peer appends to its own domains in runs of about 50. One call in 50 reads another's."""
    each = max(load.domains // load.peers, 1)
    current = list(range(load.peers))
    for row in load.rows():
        if load.chance.random() < 0.02:
            yield replace(row, op="read", domains=(load.chance.choice(current) % load.domains,), size=256)
            continue
        if load.chance.random() < 0.02:
            current[row.peer] = row.peer + load.peers * load.chance.randrange(each)
        yield replace(row, domains=(current[row.peer] % load.domains,))


def spanning_rows(load: Load) -> Iterator[Row]:
    """At a quarter of the rate, one row in five spans 2 to 16 columns."""
    for row in load.rows(1 / 4):
        width = min(load.chance.randint(2, 16), load.domains) if load.chance.random() < 0.2 else 1
        drawn = load.chance.sample(range(load.domains), width)
        others = [domain for domain in drawn if domain not in row.domains]
        yield replace(row, domains=(*row.domains, *others[: width - 1]))


def long_holds(load: Load) -> Iterator[Row]:
    """One append in 5,000 holds its lock for up to 5 ms."""
    for row in load.rows():
        yield replace(row, hold_us=load.chance.uniform(100, 5000)) if load.chance.random() < 2e-4 else row


def mixed_sizes(load: Load) -> Iterator[Row]:
    """At a quarter of the rate, rows of 8 bytes to 64 KB, each doubling as likely as the last."""
    for row in load.rows(1 / 4):
        yield replace(row, size=round(8 * 2 ** load.chance.uniform(0, 13)))


def whale(load: Load) -> Iterator[Row]:
    """One peer sends half of all rows."""
    for row in load.rows():
        yield replace(row, peer=0) if load.chance.random() < 0.5 else row


def large_among_small(load: Load) -> Iterator[Row]:
    """One row in 1,000 has 8 to 60 KB."""
    for row in load.rows():
        yield replace(row, size=load.chance.randint(8_000, 60_000)) if load.chance.random() < 1e-3 else row


def locks_on_busy(load: Load) -> Iterator[Row]:
    """Twenty times a second, a peer locks a popular column to append to it."""
    return iter(heapq.merge(load.rows(), (replace(row, hold_us=100) for row in load.rows(20 / load.rate))))


def truncations_on_busy(load: Load) -> Iterator[Row]:
    """Twenty times a second, a peer truncates a popular column."""
    truncations = (replace(row, op="truncate", size=0) for row in load.rows(20 / load.rate))
    return iter(heapq.merge(load.rows(), truncations))


def burst_after_stall(load: Load) -> Iterator[Row]:
    """The rows of a tenth of the run all come at that tenth's end."""
    start, end = 0.4 * load.length_us, 0.5 * load.length_us
    for row in load.rows():
        yield replace(row, at_us=end) if start < row.at_us < end else row


def faults_at_peak(load: Load) -> Iterator[Row]:
    """At twice the rate, in the middle half, one holder of the hottest domain is killed and one paused."""
    faults = []
    for when, peer, op in (0.3, 0, "kill"), (0.5, load.peers - 1, "pause"):
        at_us = when * load.length_us
        faults.append(Row(at_us, peer, domains=(0,), hold_us=1000))
        faults.append(Row(at_us + 500, peer, op, size=0, hold_us=80_000 if op == "pause" else 0))
    faults.append(Row(0.7 * load.length_us, 0, "restart", size=0))
    steady = itertools.chain(load.rows(1, 0, 0.25), load.rows(2, 0.25, 0.75), load.rows(1, 0.75, 1))
    return iter(heapq.merge(steady, sorted(faults)))


KINDS: dict[str, Callable[[Load], Iterator[Row]]] = {
    kind.__name__: kind
    for kind in (moving_hot_set, bursts, flash_crowd, host_affine, spanning_rows, long_holds, mixed_sizes,
                 whale, large_among_small, locks_on_busy, truncations_on_busy, burst_after_stall,
                 faults_at_peak)
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--only", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--peers", type=int, default=64)
    parser.add_argument("--domains", type=int, default=4096)
    parser.add_argument("--rate", type=float, default=400_000, help="calls a second in the steady load")
    parser.add_argument("--seconds", type=float, default=0.5)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if not all(value > 0 for value in (options.peers, options.domains, options.rate, options.seconds)):
        parser.error("--peers, --domains, --rate and --seconds must be above 0")

    options.folder.mkdir(parents=True, exist_ok=True)
    for name in options.only:
        chance = random.Random(f"{options.seed} {name}")
        load = Load(options.peers, options.domains, options.rate, options.seconds * 1e6, chance)
        path = options.folder / f"{name}.csv"
        with path.open("w") as file:
            file.write("at_us,peer,op,domains,bytes,hold_us\n")
            file.writelines(f"{row}\n" for row in KINDS[name](load))
        print(path)


if __name__ == "__main__":
    main()
