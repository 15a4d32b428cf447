#!/usr/bin/python3
"""Looks through the simulator's suites for catchers of the removals that have none, with one build for all.

Each removal becomes a switch in one copy of the library. Every test runs once with all of them off, which
shows the switches that it reaches. Each removal then meets only the tests that reach it.
"""

import argparse
import json
import os
import re
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from judges import Catch, Judge, cases_in
from removals import Removal, closing_bracket, find_removals
from remove import ROOT, Build, remember, unnoticed

SUITES = [f"{name}_tests" for name in (
    "backup", "calls", "column", "dataset", "discipline", "fabric", "fault", "follow", "leader", "migrate",
    "office", "raw", "restore", "retention", "sim", "source", "steward", "submit")]
# Any static object could be destroyed while a thread still needs it, so the switch has only plain data.
SWITCH = r"""
#include <atomic>
#include <cstdio>
#include <cstdlib>
template <int kNumber>
bool is_removed() {
  static const char* const chosen = std::getenv("FABLOCK_REMOVAL");
  static const bool removed = chosen != nullptr && std::atoi(chosen) == kNumber;
  static std::atomic<bool> told = chosen != nullptr;
  if (!told && !told.exchange(true)) std::fprintf(stderr, "<reached %d>", kNumber);
  return removed;
}
"""


def switch_for(removal: Removal, number: int, source: str) -> Iterator[tuple[int, str]]:
    """What to insert in the source, and where, so that the removal happens only if its switch is on."""
    start, end, asked = removal.start, removal.end, f"::is_removed<{number}>()"
    if removal.replacement.endswith("&& false"):
        yield from ((start, "("), (end, f") && !{asked}"))
    elif removal.replacement == "(void)0":
        yield from ((start, f"({asked} ? (void)0 : (void)"), (end, ")"))
    else:
        first = start - len(re.findall(r"[\w.]*$", source[start - 20:start])[0])
        last = closing_bracket(source, source.index("(", end)) + 1
        changed = source[first:start] + removal.replacement + source[end:last]
        yield from ((first, f"({asked} ? {changed} : "), (last, ")"))


def with_switches(path: str, removals: Sequence[Removal]) -> Removal:
    """One change of the whole file, which has a switch for each of its removals."""
    source = changed = (ROOT / path).read_text()
    insertions = [insertion for number, removal in enumerate(removals) if removal.path == path
                  for insertion in switch_for(removal, number, source)]
    for at, text in sorted(insertions, reverse=True):
        changed = changed[:at] + text + changed[at:]
    return Removal(path, path, 0, len(source), SWITCH + changed)


@dataclass(frozen=True)
class Candidate:
    judge: Judge
    seconds: float
    reaches: frozenset[int]


class Survey:
    def __init__(self, arguments: argparse.Namespace, removals: Sequence[Removal], scratch: Path) -> None:
        self.arguments, self.removals, self.scratch = arguments, removals, scratch
        self.pool = ThreadPoolExecutor(arguments.jobs)

    def build(self) -> None:
        build = Build(self.arguments.build.resolve())

        def compile_file(path: str) -> list[str]:
            return build.compile(with_switches(path, self.removals), self.scratch / path.replace("/", "-"))

        paths = sorted({removal.path for removal in self.removals})
        objects = [each for some in self.pool.map(compile_file, paths) for each in some]
        list(self.pool.map(lambda suite: build.link(suite, objects, self.scratch), self.arguments.suites))

    def measure(self, judge: Judge) -> Candidate:
        """A test that fails with nothing removed, or takes too long, counts as reaching nothing."""
        timed = ["-c", 'TIMEFORMAT="<took %U %S>"; time "$@"', "-", str(self.scratch / judge.program)]
        status, output = judge.run_capped(Path("bash"), *timed, f"--gtest_filter={judge.arguments}")
        if status != 0:
            return Candidate(judge, 0, frozenset())
        seconds = sum(map(float, re.findall(r"<took (\S+) (\S+)>", output)[-1]))
        return Candidate(judge, seconds, frozenset(map(int, re.findall(r"<reached (\d+)>", output))))

    def candidates(self) -> list[Candidate]:
        slow = json.loads((ROOT / "tests/times.json").read_text())
        longest = self.arguments.longest
        judges = [Judge(suite, name, longest) for suite in self.arguments.suites
                  for name in sorted(cases_in(self.scratch / suite))
                  if re.search(self.arguments.tests, name) and slow.get(name, 0) <= longest]
        return list(self.pool.map(self.measure, judges))

    def find_catch(self, number: int, candidates: Sequence[Candidate]) -> Catch | None:
        seconds_left = self.arguments.seconds
        for candidate in likeliest_first(self.removals[number], candidates):
            seconds_left -= candidate.seconds
            if seconds_left < 0:
                break
            judge = Judge(candidate.judge.program, candidate.judge.arguments, 5 * self.arguments.longest,
                          environment=(f"FABLOCK_REMOVAL={number}",))
            # A test on real processes could fail once by luck.
            if judge.run(self.scratch / judge.program) and (catch := judge.run(self.scratch / judge.program)):
                return catch
        return None

    def run(self) -> None:
        self.build()
        candidates = self.candidates()

        def judge(number: int) -> None:
            reaching = [candidate for candidate in candidates if number in candidate.reaches]
            name, catch = self.removals[number].name, self.find_catch(number, reaching)
            detail = f"{catch.judge}: {catch.finding}" if catch else f"{len(reaching)} tests reach it"
            print(f"{'caught' if catch else 'SURVIVED':9}{name}\n{'':9}  {detail}", flush=True)
            if catch and self.arguments.remember:
                remember({name: str(catch.judge)})

        list(self.pool.map(judge, range(len(self.removals))))


def likeliest_first(removal: Removal, candidates: Sequence[Candidate]) -> list[Candidate]:
    """The cheapest go first. A test counts as cheaper if it is under the monitor of accesses, or shares words
    with the removal, and as dearer for each one of its group that goes before it."""
    words = {word[:6] for word in re.findall(r"[a-z]{4,}", removal.name.partition(":")[0])} | {"discip"}
    earlier: defaultdict[str, int] = defaultdict(int)
    prices = {}
    for candidate in sorted(candidates, key=lambda each: each.seconds):
        name = candidate.judge.arguments
        group = name.partition(".")[0]
        earlier[group] += 1
        shared = sum(word in name.lower() for word in words)
        prices[candidate] = (candidate.seconds + 0.02) * earlier[group] ** 0.5 / 12 ** shared
    return sorted(prices, key=prices.__getitem__)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="only removals whose name matches this")
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="where everything was built")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--suites", nargs="+", default=SUITES, help="only these programs")
    parser.add_argument("--tests", default="", help="only tests whose name matches this")
    parser.add_argument("--longest", type=int, default=3, help="only tests that take at most so many seconds")
    parser.add_argument("--seconds", type=float, default=20, help="of processor time, for each removal")
    parser.add_argument("--remember", action="store_true", help="note each catcher in catches.json")
    arguments = parser.parse_args()
    # A switch in a header would need most of the library compiled again, so remove.py tries those.
    removals = [removal for removal in unnoticed(find_removals(ROOT))
                if removal.path.endswith(".cpp") and re.search(arguments.pattern, removal.name)]
    if not removals:
        sys.exit(f"no unnoticed removal matches '{arguments.pattern}'")
    with tempfile.TemporaryDirectory(prefix="fablock-survey-") as scratch:
        Survey(arguments, removals, Path(scratch)).run()


if __name__ == "__main__":
    main()
