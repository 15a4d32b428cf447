"""A few of the removals, to show that the search can fail. removal/remove.py tries them all."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parent / "removal" / "remove.py"


def remove(*arguments):
    command = [sys.executable, "-B", SCRIPT, "--build", os.environ["FABLOCK_BUILD"], *arguments]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("removal, finding", [
    ("the door is not looked at", "promise [12]"),
    ("redo.cpp post_writes: without fabric.flush", "promise 2"),
    ("a dead holder leaves it clean", "promise 3|corrupt"),
    ("a new life forgets its seat's death", "promise [34]|corrupt"),
    ("the cursor stands still", "promise 5"),
    ("the seat's claim is not read again", "won the same life"),
])
def test_the_search_notices_a_missing_step(removal, finding):
    result = remove("--shallow", "--trust", removal)  # test_search.py shows that the library as it is passes.
    assert result.returncode == 0, result.stdout + result.stderr
    assert "1 search, 0 script, 0 rule, 0 cost, 0 argued, 0 SURVIVED" in result.stdout
    assert re.search(finding, result.stdout)


def test_every_rewrite_still_fits_the_source():
    result = remove("--list")
    assert result.returncode == 0, result.stderr
    assert len(result.stdout.splitlines()) > 200
