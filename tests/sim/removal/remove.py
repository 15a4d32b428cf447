#!/usr/bin/python3
"""Removes each step of the protocol from a copy of the source, and requires a search or a test to notice."""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import threading
import tomllib
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

from judges import DEEP, NEAREST, QUICK, SEARCHER, Catch, Judge, parse_judge
from removals import Removal, find_removals, rewrite

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
INCLUDE = re.compile(r'^#include "(.+)"', re.MULTILINE)
# What caught each removal last. Trying that first makes a pass many times faster.
CATCHES = HERE / "catches.json"
REMEMBERING = threading.Lock()
LISTS = HERE / "removals.toml"
# Caught by a search, a script, a rule of access or a test of cost; argued for in removals.toml; or neither.
VERDICTS = ("search", "script", "rule", "cost", "argued", "SURVIVED")


def read_catchers() -> dict[str, str]:
    return json.loads(CATCHES.read_text())


def read_reasons() -> dict[str, str]:
    argued = tomllib.loads(LISTS.read_text())["argued"]
    return {name: group["reason"] for group in argued for name in group["names"]}


def read_lists() -> tuple[list[Removal], dict[str, str]]:
    """Every removal, and the argument for each that has one."""
    rewrites = tomllib.loads(LISTS.read_text())["rewrite"]
    return [*find_removals(ROOT), *(rewrite(ROOT, **entry) for entry in rewrites)], read_reasons()


def unnoticed(removals: Sequence[Removal]) -> list[Removal]:
    """Those that have no catcher and no argument."""
    settled = read_catchers() | read_reasons()
    return [removal for removal in removals if removal.name not in settled]


def remember(found: dict[str, str], names: set[str] | None = None) -> None:
    """An empty catcher forgets the last one. With `names`, every other removal is forgotten too."""
    with REMEMBERING:
        catchers = read_catchers() | found  # Another pass may have ended meanwhile.
        known = {name: judge for name, judge in catchers.items() if judge and (not names or name in names)}
        CATCHES.write_text(json.dumps(known, indent=0, sort_keys=True) + "\n")


@cache
def included_by(path: Path) -> frozenset[Path]:
    """The file and the headers under src/ that it includes, directly or not."""
    headers = [ROOT / "src" / name for name in INCLUDE.findall(path.read_text())]
    return frozenset({path}).union(*(included_by(header) for header in headers if header.is_file()))


class Build:
    """Compiles what a removal touches, and links it ahead of the library that has been built already."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        entries = json.loads((folder / "compile_commands.json").read_text())
        self.commands = {
            Path(entry["file"]).resolve(): shlex.split(entry["command"])
            for entry in entries
            if "/fablock.dir/" in entry["command"]
        }

    def compile(self, removal: Removal, scratch: Path) -> list[str]:
        changed = scratch / removal.path
        changed.parent.mkdir(parents=True)
        changed.write_text(removal.apply(ROOT))
        objects = []
        for source, command in self.commands.items():
            if ROOT / removal.path not in included_by(source):
                continue
            objects.append(str(scratch / f"{len(objects)}.o"))
            flags = command[1:command.index("-o")]
            copy = changed if source == ROOT / removal.path else source
            flags = [f"-I{scratch}/src", *flags, "-O1", "-w"]
            self.run([command[0], *flags, "-o", objects[-1], "-c", str(copy)])
        return objects

    def link(self, target: str, objects: list[str], scratch: Path) -> Path:
        if (scratch / target).exists():
            return scratch / target
        steps = subprocess.check_output(["ninja", "-t", "commands", target], cwd=self.folder, text=True)
        link = shlex.split(steps.splitlines()[-1].split("&&")[1])
        output = link.index("-o")
        self.run([link[0], *objects, *link[1:output + 1], str(scratch / target), *link[output + 2:]])
        return scratch / target

    def program(self, target: str) -> Path:
        return self.folder / "bin" / target

    def run(self, command: list[str]) -> None:
        subprocess.run(command, cwd=self.folder, check=True)


def test(build: Build, removal: Removal, judges: Sequence[Judge]) -> Catch | None:
    with tempfile.TemporaryDirectory(prefix="fablock-removal-") as scratch:
        objects = build.compile(removal, Path(scratch))
        catches = (judge.run(build.link(judge.program, objects, Path(scratch))) for judge in judges)
        return next(filter(None, catches), None)


def verdict_on(catch: Catch | None, argued: bool) -> str:
    if catch is None:
        return "argued" if argued else "SURVIVED"
    if catch.judge.program == SEARCHER:
        return "search"
    if catch.judge.arguments.startswith("Discipline"):
        return "rule"
    return "cost" if catch.judge.arguments.startswith("Shortcut") else "script"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="only removals whose name matches this")
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="where everything was built")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--list", action="store_true", help="only name the removals")
    parser.add_argument("--unnoticed", action="store_true", help="only those with no catcher or argument")
    parser.add_argument("--judge", type=parse_judge, action="append", metavar="'PROGRAM ARGUMENTS'",
                        help="try only this search or filter of tests. It may be given several times")
    parser.add_argument("--recheck", action="store_true", help="try only what caught each last")
    parser.add_argument("--shallow", action="store_true", help="skip the searches that take minutes")
    parser.add_argument("--argued", action="store_true", help="also try those that have an argument")
    parser.add_argument("--afresh", action="store_true", help="do not start with what caught each last")
    parser.add_argument("--remember", action="store_true", help=f"note what caught each in {CATCHES.name}")
    parser.add_argument("--trust", action="store_true", help="skip the run with nothing removed")
    return parser.parse_args()


class Pass:
    """Tries removals, and says what became of each."""

    def __init__(self, arguments: argparse.Namespace, reasons: dict[str, str]) -> None:
        self.arguments = arguments
        self.reasons = reasons
        self.build = Build(arguments.build.resolve())
        self.judges = arguments.judge or (QUICK if arguments.shallow else QUICK + DEEP)
        self.catchers = read_catchers()
        self.found: dict[str, str] = {}

    def judges_of(self, removal: Removal) -> list[Judge]:
        if self.arguments.judge:
            return self.arguments.judge
        if self.arguments.recheck:
            return [parse_judge(self.catchers[removal.name])]
        last = None if self.arguments.afresh else self.catchers.get(removal.name)
        judges = [*NEAREST.get(Path(removal.path).parts[1], ()), *self.judges]
        return list(dict.fromkeys([parse_judge(last), *judges] if last else judges))

    def judge(self, removal: Removal) -> str:
        reason = self.reasons.get(removal.name, "")
        skipped = reason and not self.arguments.argued
        catch = None if skipped else test(self.build, removal, self.judges_of(removal))
        verdict = verdict_on(catch, bool(reason))
        detail = f"{catch.judge}: {catch.finding}" if catch else reason
        print(f"{verdict:9}{removal.name}\n{'':9}  {detail}", flush=True)
        if catch or self.arguments.recheck:
            self.found[removal.name] = str(catch.judge) if catch else ""
        return verdict

    def run(self, removals: Sequence[Removal]) -> Counter[str]:
        judges = dict.fromkeys(judge for removal in removals for judge in self.judges_of(removal))
        controls = () if self.arguments.trust else judges
        with ThreadPoolExecutor(self.arguments.jobs) as pool:
            intact = pool.map(lambda judge: judge.run(self.build.program(judge.program)), controls)
            verdicts = Counter(pool.map(self.judge, removals))
        for catch in filter(None, intact):
            sys.exit(f"this shows nothing, since the library fails with nothing removed: {catch.finding}")
        return verdicts


def main() -> int:
    arguments = parse_arguments()
    everything, reasons = read_lists()
    removals = [removal for removal in everything if re.search(arguments.pattern, removal.name)]
    if arguments.unnoticed:
        removals = unnoticed(removals)
    if arguments.recheck:
        caught = read_catchers()
        removals = [removal for removal in removals if removal.name in caught]
    if not removals:
        sys.exit(f"no removal matches '{arguments.pattern}'")
    if arguments.list:
        print(*(removal.name for removal in removals), sep="\n")
        return 0

    this_pass = Pass(arguments, reasons)
    verdicts = this_pass.run(removals)
    if arguments.remember:
        remember(this_pass.found, {removal.name for removal in everything})
    print(", ".join(f"{verdicts[verdict]} {verdict}" for verdict in VERDICTS))
    return int(verdicts["SURVIVED"] > 0)


if __name__ == "__main__":
    sys.exit(main())
