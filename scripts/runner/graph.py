"""Runs tests from any trees as one CTest graph, so that they share the cores."""

import subprocess
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from xml.etree import ElementTree

from runner import CORES, skips, times
from runner.listing import Test
from runner.watchdog import NUMBER_VARIABLE, watch

KEPT_OUTPUT_BYTES = 1 << 14  # The end of a passed test's output, which lists what it skipped.
TIME_FOR_STACKS_S = 300  # CTest ends a test this long after the watchdog should have.


@dataclass
class Outcome:
    passed: dict[str, float] = field(default_factory=dict)  # With their seconds.
    failed: dict[str, str] = field(default_factory=dict)  # With their output.
    skipped: dict[str, list[str]] = field(default_factory=dict)  # With the reasons, even if only a part was.


def quoted(value: object) -> str:
    return f"[==[{';'.join(map(str, value)) if isinstance(value, list) else value}]==]"


def declare(folder: str, test: Test, number: int, limit_s: int) -> str:
    # Clients remember the servers that they have seen, and two tests may serve one saved file on one port.
    environment = [f"XDG_STATE_HOME={folder}/state/{number}", f"{NUMBER_VARIABLE}={number}",
                   "PYTEST_ADDOPTS=-rsfE"]
    properties = {
        **test.properties,
        "COST": times.usual_s(test),  # The longest start first.
        "TIMEOUT": limit_s + TIME_FOR_STACKS_S,
        "ENVIRONMENT": [*environment, *test.properties.get("ENVIRONMENT", [])],
    }
    pairs = " ".join(f"{name} {quoted(value)}" for name, value in properties.items())
    return (f"add_test({quoted(test.name)} {' '.join(map(quoted, test.command))})\n"
            f"set_tests_properties({quoted(test.name)} PROPERTIES {pairs})\n")


def read_report(report: Path) -> Outcome:
    outcome = Outcome()
    for case in ElementTree.parse(report).iter("testcase"):
        name = case.attrib["name"]
        if reasons := skips.reasons_in(case.findtext("system-out") or ""):
            outcome.skipped[name] = reasons
        if case.attrib["status"] == "run":
            outcome.passed[name] = float(case.attrib["time"])
        elif not any(each.attrib["message"].startswith("SKIP_") for each in case.iter("skipped")):
            outcome.failed[name] = case.findtext("system-out") or "It could not be started."
    return outcome


def run(tests: Sequence[Test], limit_s: Callable[[Test], int] = times.limit_s) -> Outcome:
    """Runs each test once. A failure is never retried."""
    limits_s = list(map(limit_s, tests))
    with tempfile.TemporaryDirectory(prefix="fablock-tests-") as folder:
        declarations = map(partial(declare, folder), tests, range(len(tests)), limits_s)
        Path(folder, "CTestTestfile.cmake").write_text("".join(declarations))
        report = Path(folder, "report.xml")
        ctest = subprocess.Popen([
            "ctest", "--test-dir", folder, "--parallel", str(CORES), "--no-tests=error",
            "--output-on-failure", "--output-junit", report, "--test-output-truncation", "head",
            "--test-output-size-passed", str(KEPT_OUTPUT_BYTES),
        ])
        hung = watch(ctest, limits_s)
        outcome = read_report(report) if report.exists() else Outcome()
    for number, stacks in hung.items():
        name = tests[number].name
        stacks += f"{name} has not ended within its limit of {limits_s[number]} s.\n"
        print(stacks)
        outcome.failed[name] = stacks + outcome.failed.get(name, "")
    if ctest.returncode != 0 and not outcome.failed:
        outcome.failed["ctest"] = f"It ended with status {ctest.returncode}."
    return outcome
