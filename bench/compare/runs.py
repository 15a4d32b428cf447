"""Runs the measuring programs, several at a time where they use virtual time."""

import json
import subprocess
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

Report = dict[str, Any]
Item = TypeVar("Item")
Value = TypeVar("Value")

BUILD = Path("build")
BASELINE_COMMIT = "988abf3"  # Release 0.1.0.


@dataclass
class Effort:
    seeds: tuple[int, ...] = (1, 2, 3)
    share: float = 1  # Of each run's length.

    def length(self, seconds: float) -> str:
        return f"{seconds * self.share:g}"


EFFORT = Effort()


def run(*command: str, excused: str = "") -> Report:
    """A run that finds a violation ends the comparison, unless it broke only the excused promise."""
    command = tuple(
        EFFORT.length(float(word)) if flag == "--seconds" else word
        for flag, word in zip(("", *command), command)
    )
    finished = subprocess.run(command, capture_output=True, text=True, check=False)
    report: Report = json.loads(finished.stdout or "{}")
    broken = {name for name, counts in report.get("promises", {}).items() if counts["broken"]}
    if finished.returncode != 0 and (finished.returncode, broken) != (1, {excused}):
        sys.exit(f"{' '.join(command)} failed:\n{finished.stdout}{finished.stderr}")
    return report


def build_baseline() -> None:
    folder = BUILD / BASELINE_COMMIT
    if not folder.exists():
        archive = subprocess.run(["git", "archive", BASELINE_COMMIT], capture_output=True, check=False)
        if archive.returncode != 0:
            sys.exit(f"Git cannot find the baseline, commit {BASELINE_COMMIT}. Put its files in {folder}.")
        folder.mkdir()
        subprocess.run(["tar", "-x", "-C", folder], input=archive.stdout, check=True)
    subprocess.run([folder / "scripts/build", "fablock-bench"], stdout=sys.stderr, check=True)


def bench(lock: str, flags: str, seed: int) -> Report:
    """The lock named "baseline" is the library as it was at that commit."""
    build, lock = (BUILD / BASELINE_COMMIT / "build", "fablock") if lock == "baseline" else (BUILD, lock)
    command = [str(build / "bin/fablock-bench"), "--json", "--lock", lock, "--seed", str(seed)]
    # Its releases go by an earlier scan, so it has no bound on bypasses.
    return run(*command, *flags.split(), excused="bypass" if lock == "request" else "")


def growth(peers: int, domains: int, seed: int) -> Report:
    return run(
        str(BUILD / "bin/fablock-growth"), f"--peers={peers}", f"--domains={domains}", f"--seed={seed}"
    )


@dataclass(frozen=True)
class Runner:
    jobs: int

    def map(self, function: Callable[[Item], Value], items: Iterable[Item]) -> dict[Item, Value]:
        todo = list(items)
        with ThreadPoolExecutor(self.jobs) as pool:
            return dict(zip(todo, pool.map(function, todo)))

    def reports(self, cases: Iterable[tuple[str, str]]) -> dict[tuple[str, str], list[Report]]:
        """Each (lock, flags) with every seed. They take turns, so that a noisy minute hits them alike."""
        todo = list(dict.fromkeys(cases))
        done = self.map(lambda job: bench(*job), [(*case, seed) for seed in EFFORT.seeds for case in todo])
        return {case: [done[(*case, seed)] for seed in EFFORT.seeds] for case in todo}
