"""The command that measures the targets."""

import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
sys.path.insert(0, str(ROOT))

from bench.targets.programs import NoFigure  # noqa: E402
from bench.targets.rows import highest, judge  # noqa: E402

HELD = {"appends_per_s": 1e6, "commit_p99_us": 900, "first_second_p99_us": 0, "timeouts": 0, "revocations": 0}


def targets(*words):
    return subprocess.run([sys.executable, "-B", "-m", "bench.targets", *words], cwd=ROOT, text=True,
                          capture_output=True)


@pytest.mark.parametrize("flaw", [{"appends_per_s": 989e3}, {"commit_p99_us": 1001}, {"timeouts": 1},
                                  {"revocations": 1}])
def test_any_one_flaw_means_that_a_rate_is_not_held(flaw):
    assert judge(HELD, 1e6, 1).met
    assert not judge(HELD | flaw, 1e6, 1).met


@pytest.mark.parametrize("most", range(8))
def test_the_search_finds_the_highest_rate_that_is_held(most):
    def load(_, rate):
        if rate > (most + 1) * 1e6:
            raise NoFigure("not done")
        return HELD | {"appends_per_s": min(rate, most * 1e6)}

    cell = highest(load, range(1, 8), 1, least=4e6)(None)
    assert cell.text.startswith(f"held {most}M/s" if most else "none held")
    assert cell.met == (most >= 4)


def test_a_row_gets_a_cell_for_each_seed_and_a_verdict():
    done = targets("floors/reacquire", "--quick", "--seeds", "1", "2", "--limit", "600")
    assert (done.returncode, done.stdout) == (0, "floors/reacquire | 2 | 2 | 2 accesses: met\n")


def test_a_run_that_does_not_finish_is_a_miss():
    done = targets("floors/sim-256", "--seeds", "1", "--limit", "0.001")
    assert "not done in 0.001 s" in done.stdout and done.stdout.strip().endswith("MISSED")


def test_an_unknown_row_is_refused_by_name():
    done = targets("memory/nonsense")
    assert done.returncode == 2 and "no row or group memory/nonsense" in done.stderr
