"""The examples, given rows and lines as people type them."""
import contextlib
import pathlib
import sys

import fablock
import pytest

from known import promised
from scene import BUILD, PATIENCE, eventually, within

SOURCES = pathlib.Path(__file__).parents[2] / "examples"
in_both_languages = pytest.mark.parametrize("language", ["cpp", "py"])


def example(name, language):
    return [BUILD / "bin" / name] if language == "cpp" else [sys.executable, SOURCES / f"{name}.py"]


@in_both_languages
def test_compactor_leaves_events_full(scene, language):
    region = scene.region()
    with fablock.Table(region) as table:
        events, totals = table.column("events", 8 << 10), table.column("totals")
        with contextlib.suppress(fablock.errors.ColumnFull):
            while True:
                events.append(b"pens 1")
        count, end = len(events.read()), events.bounds()[1]
        totals.append(b"%d\npens %d" % (end, count))  # What a leader leaves if it dies before its truncation.
        scene.start(*example("compactor", language), region)
        promised(within(PATIENCE / 3, lambda: events.bounds()[0] == end), "the folded rows are never dropped")
        assert bytes(totals.read()[-1]).split()[1:] == [b"pens", b"%d" % count]


@in_both_languages
def test_compactor_cannot_finish_dead_leaders_work(scene, language):
    region = scene.region()
    with fablock.Table(region) as table:
        events, totals = table.column("events"), table.column("totals", 8 << 10)
        for _ in range(2):  # A third would not fit.
            last = totals.append(b"%d\n%s 1" % (events.bounds()[1], b"x" * 3000))
        scene.start(*example("compactor", language), region)
        promised(within(PATIENCE / 3, lambda: totals.bounds()[0] == last.position), "the older row stays")


def folded(scene, language, region, lines):
    scene.fablock("append", "--lines", region, "events", stdin=lines)
    leader = scene.start(*example("compactor", language), region)
    eventually(lambda: scene.fablock("cat", region, "events") == "")
    leader.terminate()
    leader.finish()
    return sorted(scene.fablock("cat", region, "totals").splitlines()[1:])


def test_long_number_wipes_compactors_totals(scene):
    region = scene.region()
    folded(scene, "py", region, f"pens 3\nsim {10**19}\nink {2**63 - 1}\nink 1\n")
    totals = folded(scene, "cpp", region, "pens 1\nink 1\n")
    promised(totals == [f"ink {2**63 - 1}", "pens 4"], totals)


@in_both_languages
def test_compactor_miscounts_saved_file(scene, language):
    totals = folded(scene, language, scene.region(), "\ufeffpens 3\r\npens 4")
    promised(totals == ["pens 7"], totals)


@in_both_languages
def test_compactor_stuck_after_operators_truncate(scene, language):
    region = scene.region()
    folded(scene, language, region, "pens 3\n")
    scene.fablock("append", region, "events", stdin="junk 1")
    scene.fablock("truncate", region, "events")
    assert folded(scene, language, region, "pens 4\n") == ["pens 7"]


@in_both_languages
def test_lone_bom_stops_every_compactor(scene, language):
    region = scene.region()
    folded(scene, language, region, "\ufeff 5\n")
    assert folded(scene, language, region, "pens 4\n") == ["pens 4"]


@in_both_languages
def test_examples_misread_typed_rows(scene, language):
    region = scene.region()
    scene.fablock("append", "--lines", region, "events", stdin="pens 1,000\nred pens 3\nink 1 pens\nink 2\n")
    leader = scene.start(*example("compactor", language), region)
    eventually(lambda: scene.attempt("cat", region, "totals")[1][:1].isdigit() or leader.poll() is not None)
    leader.terminate()
    said = leader.finish()[1]
    promised(said.count("left out a row") == 3, f"the compactor said {said}")
    assert scene.fablock("cat", region, "totals").splitlines()[1:] == ["ink 2"]

    def ask(lines):
        return scene.start(*example("dictionary", language), region).finish(stdin=lines)

    assert ask(b"\nput pens 7\r\n") == (0, "ok\n")
    for line in b"put pens 1,000\n", b"put pens\n", b"put pens 1 000\n", b"put pens %d\n" % 2**63:
        promised(ask(line)[0] != 0, f"the dictionary took {line}")
    assert ask(b"get pens") == (0, "7\n")
