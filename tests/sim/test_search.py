"""The fault searches at a size for CI. docs/testing.md has the full-size commands."""

import json
import os
import re
import subprocess
from functools import cache
from pathlib import Path

import pytest

SOURCE = Path(__file__).resolve().parents[2] / "src"
SANITIZED = os.environ.get("FABLOCK_SANITIZE", "")

SEARCHES = [
    "orders --peers 2 --scenario two_lock --preemptions 2 --faults 1",
    "orders --peers 2 --scenario two_read --preemptions 2 --faults 1",
    "orders --peers 2 --preemptions 2 --faults 0",
    "orders --peers 2 --preemptions 1 --faults 1",
    "orders --peers 3 --preemptions 2 --faults 0",
    "orders --peers 3 --preemptions 0 --faults 1",
    "orders --peers 2 --preemptions 2 --faults 0 --seed 7",
    "orders --scenario three_queue --preemptions 1 --faults 1 --seed 3",
    "steps --second-faults 2",
    "orders --peers 2 --preemptions 2 --faults 0 --seed 9",
    "orders --peers 2 --preemptions 1 --faults 1 --seed 6",
    "steps --seed 6",
    "steps --seed 27",
    "swarm --runs 600",
    "swarm --runs 400 --mix offers",
    "swarm --runs 130 --mix mailboxes",
    "swarm --runs 150 --mix stewards",
    "swarm --runs 150 --mix direct",
    "swarm --runs 150 --mix leaders",
    "swarm --runs 150 --mix helpers",
    "swarm --runs 100 --mix capacity",
    "swarm --runs 300 --mix growth",
    "swarm --runs 100 --mix raw",
    "swarm --runs 150 --peers 6 --calls 100 --mix names",
    "swarm --runs 100 --mix datasets",
    "swarm --runs 70 --calls 300 --mix sources",
    "swarm --runs 80 --mix retention",
    "swarm --runs 130 --mix readers",
    "swarm --runs 200 --peers 3 --calls 3000 --mix network",
    "swarm --runs 30 --calls 500 --mix servers",
    "swarm --runs 40 --calls 60 --mix outages",
    "swarm --runs 48 --calls 400 --mix quotas",
    "swarm --runs 2 --peers 64 --calls 2000",
    "swarm --runs 1 --peers 256 --calls 1000",
]
CELL_SEARCH = f"cells --runs {5 if SANITIZED else 300}"
if "thread" in SANITIZED:
    # Runs share nothing but the list of jobs, and each of their fibers costs this sanitizer milliseconds.
    SEARCHES = ["swarm --runs 30"]
elif SANITIZED:
    SEARCHES = [
        "orders --peers 3 --preemptions 0 --faults 1 --scenario three_queue",
        "steps --scenario append_all",
        "steps --scenario join",
        "swarm --runs 30",
        "swarm --runs 10 --mix raw",
        "swarm --runs 10 --mix stewards",
        "swarm --runs 13 --calls 300 --mix readers",
        "swarm --runs 7 --calls 300 --mix sources",
    ]


def run(arguments):
    command = [os.environ["FABLOCK_SEARCH"], *arguments.split(), "--jobs", "12"]
    return subprocess.run(command, capture_output=True, text=True)


@cache
def search(arguments):
    result = run(arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("arguments", SEARCHES)
def test_no_run_breaks_a_promise(arguments):
    tally = search(arguments)
    assert tally["acquires"] > tally["runs"] > 0
    assert (tally["faults"] > 0) == ("--faults 0" not in arguments)


def test_a_cell_never_goes_back_in_time():
    assert search(CELL_SEARCH)["faults"] > 0


def branches_given_to(function, folder):
    texts = [path.read_text() for path in folder.rglob("*.?pp")]
    calls = [call for text in texts for call in re.findall(rf"\b{function}\(([^;]*);", text)]
    return {branch for call in calls for branch in re.findall(r'"(\w+\.\w+)"', call)}


def test_a_test_with_real_servers_expects_every_mark_of_a_back_end():
    marked = branches_given_to("mark", SOURCE / "fabric")
    assert "word.reconnect" in marked
    assert marked == branches_given_to("reached", SOURCE.parent / "tests" / "server")


@pytest.mark.skipif(bool(SANITIZED), reason="the searches are cut short")
def test_the_searches_reach_every_other_marked_branch():
    marked = branches_given_to("mark", SOURCE) - branches_given_to("mark", SOURCE / "fabric")
    reached = {branch for arguments in SEARCHES for branch in search(arguments)["marks"]}
    assert "repair.dead_holder" in marked
    assert marked - reached == set()


def test_a_waiter_announces_itself_within_a_few_accesses():
    assert 0 < max(search(arguments)["max_accesses_to_announce"] for arguments in SEARCHES) <= 20


def test_the_caches_are_hostile_in_every_way():
    hazards = search(next(arguments for arguments in SEARCHES if arguments.startswith("swarm")))["hazards"]
    # The library shares no line between writers, so it never gives a write-back a stale neighbour.
    assert hazards.pop("stale_neighbour") == 0
    assert min(hazards.values()) > 0


def test_a_trial_replays_exactly_from_its_name():
    first, second = (run("replay swarm/all/5/3/200") for _ in range(2))
    assert first.returncode == 0
    assert "HOLDS domain" in first.stderr
    assert (first.stdout, first.stderr) == (second.stdout, second.stderr)


@pytest.mark.parametrize("arguments, cause", [
    ("replay nonsense", "is not the name of a trial"),
    ("replay swarm/all/1", "needs its peers and its calls"),
    ("replay orders/two_lock/1/1/99", "no choice 99"),
    ("steps --scenario nonsense", "no scenario named 'nonsense'"),
    ("swarm --peers 5000", "--peers"),
])
def test_bad_arguments_are_refused_by_name(arguments, cause):
    result = run(arguments)
    assert result.returncode == 2
    assert cause in result.stderr
