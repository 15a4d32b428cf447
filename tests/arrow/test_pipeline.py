"""examples/pipeline, with each of its parts killed once, and the leading mirror too."""

import os
import re
import subprocess
import sys
from pathlib import Path

import fablock
import pytest

EXAMPLE = Path(__file__).parents[2] / "examples/pipeline/run.py"
PROGRAMS = Path(fablock.__file__).parents[2] / "bin"


@pytest.mark.parametrize("stages, seed", [("python", 1), ("c++", 2)])
def test_the_totals_are_exact_whatever_is_killed(stages, seed):
    command = [sys.executable, "-B", EXAMPLE, "--stages", stages, "--rounds", "1", "--seed", str(seed)]
    environment = os.environ | {"PATH": f"{PROGRAMS}:{os.environ['PATH']}"}
    printed = subprocess.check_output(command, text=True, env=environment)
    killed = sorted(re.findall(r"killing (worker|mirror|the consumer|the report)", printed))
    assert killed == ["mirror", "the consumer", "the report", "worker", "worker"]
    assert re.search(r"all 100000 sales are exact\. Retention has dropped the first [1-9]", printed)
