"""Chooses the tests that a change can affect."""

import subprocess
from collections.abc import Callable, Iterable, Sequence
from pathlib import PurePath

from runner import ROOT, times
from runner.listing import Test

PRODUCT = ("src/", "include/", "cmake/", "CMakeLists.txt", "tests/CMakeLists.txt", "tests/support/")
SIMULATOR = (*PRODUCT, "sim/", "tests/server/")  # Other suites borrow that one's servers and proxies.
PROGRAMS = (*PRODUCT, "python/", "examples/", "packaging/")
# What each folder's tests are made from, besides that folder. Any other folder's are made from all of these.
SOURCES = {
    "spec": (),
    "audit": PROGRAMS,
    "tests/audit": ("audit/",),
    "tests/bench": (*SIMULATOR, "bench/", "scripts/"),
    "tests/bugs": PROGRAMS,
    "tests/cli": PROGRAMS,
    "tests/python": PROGRAMS,
    "tests/runner": ("scripts/runner/",),
    "tests/structure": ("",),
}
# These spend their time on real processes and real waits. The long ones run only if their own files change.
REAL_TIME = ("audit", "tests/bench", "tests/bugs")
LONG_S = 20


def git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).splitlines()


def changed_files(since: str) -> list[str]:
    """What differs from the point where this branch left `since`, committed or not."""
    start = git("merge-base", "HEAD", since)[0]
    untracked = git("ls-files", "--others", "--exclude-standard")
    return git("diff", "--name-only", "--no-renames", start) + untracked


def is_own_file(test: Test, path: str) -> bool:
    """A Python module belongs to the test that runs it, and anything else to each test of its folder."""
    if not path.startswith(f"{test.folder}/"):
        return False
    file = PurePath(path)
    is_module = file.suffix == ".py" and (file.stem.startswith("test_") or file.stem.endswith("_test"))
    return not is_module or any(word.endswith((path, test.folder)) for word in test.command)


def choose(tests: Iterable[Test], changed: Sequence[str],
           usual_s: Callable[[Test], int] = times.usual_s) -> list[Test]:
    def is_affected(test: Test) -> bool:
        if any(is_own_file(test, path) for path in changed):
            return True
        if test.folder in REAL_TIME and usual_s(test) > LONG_S:
            return False
        sources = SOURCES.get(test.folder, SIMULATOR + PROGRAMS)
        return any(path.startswith(sources) for path in changed)

    return list(filter(is_affected, tests))
