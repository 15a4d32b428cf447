"""scripts/test itself: it reports every failure, and its quick loop chooses what a change can break."""

import subprocess
import sys
import threading

import psutil
import pytest

from runner import graph, hardship, quick, skips, times
from runner.listing import PYTEST, Test


def shell(name, script, **properties):
    return Test(name, ["sh", "-c", script], properties=properties)


def test_a_failure_is_named_with_its_output_and_is_not_retried(tmp_path):
    outcome = graph.run([
        shell("good", 'test "$WORD" = "a b"', ENVIRONMENT=["WORD=a b"]),
        shell("bad", f"echo once >>{tmp_path}/runs; echo the cause; exit 1"),
        shell("crashed", "kill -SEGV $$"),
        shell("skipped", "echo SKIPPED", SKIP_REGULAR_EXPRESSION=["SKIPPED"]),
        Test("absent", [str(tmp_path / "absent")]),
    ])
    assert set(outcome.passed) == {"good"}
    assert set(outcome.failed) == {"bad", "crashed", "absent"}
    assert "the cause" in outcome.failed["bad"]
    assert (tmp_path / "runs").read_text() == "once\n"


def test_a_skip_must_have_a_listed_reason(tmp_path):
    (tmp_path / "test_skips.py").write_text(
        "import pytest\n"
        "def test_listed(): pytest.skip('too slow under a sanitizer')\n"
        "def test_other(): pytest.skip('a new excuse')\n")
    outcome = graph.run([
        Test("python", [sys.executable, *PYTEST, str(tmp_path)]),
        shell("listed", "echo 'a.cpp:1: Skipped'; echo too slow under a sanitizer"),
        shell("other", "echo 'a.cpp:1: Skipped'; echo another excuse", SKIP_REGULAR_EXPRESSION=["Skipped"]),
    ])
    complaints = skips.unlisted(outcome.skipped)
    assert set(complaints) == {"python", "other"}
    assert complaints["python"].endswith("['a new excuse']") and "another excuse" in complaints["other"]


def test_a_stall_stops_a_process_and_lets_it_go_on():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        process, states = psutil.Process(child.pid), set()
        staller = threading.Thread(target=hardship.stall, args=(process, 2))
        staller.start()
        while staller.is_alive():
            states.add(process.status())
            staller.join(0.01)
        assert child.communicate(b"still here")[0] == b"still here"
    assert psutil.STATUS_TRACING_STOP in states or not skips.machine_is_equipped()


def test_a_run_of_no_tests_fails():
    assert graph.run([]).failed


def test_a_hang_shows_its_case_and_the_stacks_of_its_children_which_are_then_ended(tmp_path):
    (tmp_path / "test_hang.py").write_text(
        "import subprocess\n"
        "def test_waits_for_ever():\n"
        f"    subprocess.run(['sh', '-c', 'echo $$ >{tmp_path}/pid; exec sleep 1000'])\n")
    hang = Test("hang", [sys.executable, *PYTEST, str(tmp_path)])
    output = graph.run([hang], limit_s=lambda _: 15).failed["hang"]
    assert "in test_waits_for_ever" in output
    assert "limit of 15 s" in output
    assert "sleep 1000" in output and "nanosleep" in output
    children = [each for each in psutil.process_iter() if each.pid == int((tmp_path / "pid").read_text())]
    assert all(each.status() == psutil.STATUS_ZOMBIE for each in children)


def test_a_limit_follows_the_tests_own_time_and_the_cores_that_it_lacks(monkeypatch):
    monkeypatch.setattr(times, "recorded", {"long": 100})
    wide = Test("long", [], properties={"PROCESSORS": 12})
    assert times.limit_s(Test("new", [])) == 120
    assert times.limit_s(Test("tsan/long", [])) == 2100
    assert times.limit_s(wide, cores=32) == 500
    assert times.limit_s(wide, cores=2) == 2500


def module(name, path):
    return Test(name, ["pytest", f"/checkout/{path}"], path.rpartition("/")[0])


TESTS = [
    Test("model", ["check"], "spec"),
    Test("structure", ["pytest", "/checkout/tests/structure"], "tests/structure"),
    Test("fault", ["fault_tests"], "tests/faults"),
    Test("long audit", ["audit"], "audit"),
    module("long search", "tests/sim/test_search.py"),
    module("bug", "tests/bugs/test_short.py"),
    module("long bug", "tests/bugs/test_long.py"),
]


@pytest.mark.parametrize("path, chosen", [
    ("docs/cpp.md", set()),
    ("spec/lock.pml", {"model"}),
    ("src/lock/repair.cpp", {"fault", "long search", "bug"}),
    ("sim/world.cpp", {"fault", "long search"}),
    ("audit/report.py", {"long audit"}),
    ("tests/faults/cluster.hpp", {"fault"}),
    ("tests/bugs/test_long.py", {"long bug"}),
    ("tests/bugs/scene.py", {"bug", "long bug"}),
])
def test_the_quick_loop_chooses_what_a_file_can_affect(path, chosen):
    picked = quick.choose(TESTS, [path], usual_s=lambda test: 100 if "long" in test.name else 1)
    assert {test.name for test in picked} == chosen | {"structure"}
