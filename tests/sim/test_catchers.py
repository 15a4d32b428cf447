"""Whatever catches a removal is something that the quick loop runs after a change to that removal's file."""

import os
import re
import sys
from functools import cache
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
sys.path += [str(HERE / "removal"), str(HERE.parents[1] / "scripts")]

from judges import SEARCHER, cases_in, parse_judge  # noqa: E402
from remove import read_catchers, read_lists  # noqa: E402
from runner import quick  # noqa: E402
from runner.listing import Test  # noqa: E402
from test_search import CELL_SEARCH, SEARCHES  # noqa: E402

# Only a search outside the quick loop is known to catch these.
BEYOND_THE_QUICK_LOOP = set()


@cache
def folder_of(program):
    lists = HERE.parent.glob("*/CMakeLists.txt")
    (found,) = (path for path in lists if re.search(rf"fablock_tests\({program}\b", path.read_text()))
    return f"tests/{found.parent.name}"


def covers(search, other):
    """A run follows from its seed, so more runs from the same first seed include all of fewer."""
    def split(arguments):
        runs = re.search(r" --runs (\d+)", arguments)
        return (arguments.replace(runs[0], ""), int(runs[1])) if runs else (arguments, 0)

    (options, runs), (other_options, other_runs) = split(search), split(other)
    return options == other_options and runs >= other_runs


def runs_in_the_quick_loop(judge, changed):
    if judge.program == SEARCHER:
        exists = any(covers(search, judge.arguments) for search in (*SEARCHES, CELL_SEARCH))
        test = Test("sim.search", [], "tests/sim")
    else:
        exists = judge.arguments in cases_in(Path(os.environ["FABLOCK_BUILD"]) / "bin" / judge.program)
        test = Test(judge.arguments, [], folder_of(judge.program))
    return exists and quick.choose([test], [changed]) == [test]


def test_the_quick_loop_runs_every_catcher_but_for_those_listed():
    catchers = read_catchers()
    removals, _ = read_lists()
    missed = {
        removal.name: catchers[removal.name]
        for removal in removals
        if removal.name in catchers
        and not runs_in_the_quick_loop(parse_judge(catchers[removal.name]), removal.path)
    }
    assert missed.keys() == BEYOND_THE_QUICK_LOOP, f"bring removal/catches.json up to date: {missed}"


@pytest.mark.parametrize("judge", [
    "fault_tests Sight.OfATestThatIsGone",
    f"{SEARCHER} swarm --runs 100000",
    f"{SEARCHER} swarm --runs 40 --seed 1000",
])
def test_a_catcher_that_the_quick_loop_lacks_is_noticed(judge):
    assert not runs_in_the_quick_loop(parse_judge(judge), "src/column/draft.cpp")
