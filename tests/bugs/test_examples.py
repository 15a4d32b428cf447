"""The examples, given rows and lines as people type them."""
import contextlib
import pathlib
import sys
import time

import fablock
import psutil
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


class Ingest:
    """A worker of examples/pipeline, on a log that starts with that text."""

    def __init__(self, scene, language, text):
        self.region, self.log = scene.region(), scene.folder / "partition"
        self.scene, self.language = scene, language
        with fablock.Table(self.region) as table:
            table.dataset("sales", dict.fromkeys(["sale", "shop", "cents"], "int64 not null"))
            table.dataset("totals", {"shop": "int64"})
        self.log.write_bytes(text)
        self.start()

    def start(self):
        program = example("pipeline-stages" if self.language == "cpp" else "pipeline/stages", self.language)
        self.worker = self.scene.start(*program, "ingest", self.region, self.log)

    def sales(self):
        return self.scene.fablock("cat", self.region, "sales").split()[1:]

    def comes_to(self, *sales):
        return within(PATIENCE / 3, lambda: self.sales() == list(sales))


@in_both_languages
@pytest.mark.parametrize("line", [b"1 4 12.50", b"1 4 1,250", b"1 4 1_250", b"1 4-5", b"1 4 5 6"])
def test_pipeline_example_misreads_log(scene, language, line):
    ingest = Ingest(scene, language, line + b"\n")
    eventually(lambda: ingest.worker.poll() is not None or ingest.sales())
    promised(ingest.sales() == [], f"it stored {ingest.sales()}")
    assert "not a sale" in ingest.worker.finish()[1]


@in_both_languages
def test_pipeline_example_misreads_log_as_people_save_it(scene, language):
    ingest = Ingest(scene, language, b"\xef\xbb\xbf1 4 5\r\n\r\n  \n2\t4  -6 \r\n")
    promised(ingest.comes_to("1,4,5", "2,4,-6"), ingest.sales())


@in_both_languages
def test_pipeline_example_misreads_log_that_is_rotated(scene, language):
    ingest = Ingest(scene, language, b"1 4 5\n")
    assert ingest.comes_to("1,4,5")
    ingest.worker.end()
    ingest.log.write_bytes(b"2 4 5\n3 4 5\n")
    ingest.start()
    promised(ingest.comes_to("1,4,5", "2,4,5", "3,4,5"), ingest.sales())

    with ingest.log.open("ab") as old:
        old.write(b"4 4 5\n")
    new = scene.folder / "new"
    new.write_bytes(b"5 4 5\n")
    new.rename(ingest.log)
    promised(ingest.comes_to(*(f"{sale},4,5" for sale in range(1, 6))), ingest.sales())


@in_both_languages
def test_pipeline_example_loses_sales_at_rotation(scene, language):
    ingest = Ingest(scene, language, b"1 4 5\n")
    assert ingest.comes_to("1,4,5")
    with ingest.log.open("ab", buffering=0) as old:
        ingest.log.rename(scene.folder / "rotated")
        ingest.log.touch()
        for sale in range(2, 5):
            time.sleep(0.1)
            old.write(b"%d 4 5\n" % sale)
    ingest.log.write_bytes(b"5 4 5\n")
    promised(ingest.comes_to(*(f"{sale},4,5" for sale in range(1, 6))), ingest.sales())


@in_both_languages
def test_pipeline_example_skips_rotated_log(scene, language):
    ingest = Ingest(scene, language, b"1 4 5\n")
    assert ingest.comes_to("1,4,5")
    with fablock.Table(ingest.region) as table:
        sales = table.dataset("sales")
        sales.submit_many([(0, 0, 0)] * 20_000).wait()  # The consumer is far behind, so the worker pauses.
        sales.drop_before(sales.bounds()[1])
        worker = psutil.Process(ingest.worker.pid)
        for sale in 2, 3, 4:
            (new := scene.folder / "new").write_bytes(b"%d 4 5\n" % sale)  # An empty log is not kept open.
            ingest.log.rename(scene.folder / f"before {sale}")
            new.rename(ingest.log)
            within(PATIENCE / 3, lambda: str(ingest.log) in [file.path for file in worker.open_files()])
        table.dataset("totals").source("roll-up").append((4,), sales.bounds()[1])
    promised(ingest.comes_to("2,4,5", "3,4,5", "4,4,5"), ingest.sales())
