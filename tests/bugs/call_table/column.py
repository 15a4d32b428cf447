"""Makes a test for each cell of one column, and runs them side by side."""
import multiprocessing
import os
import pathlib
from concurrent.futures import ProcessPoolExecutor

import pytest

from call_table.broken import BROKEN
from call_table.cell import Cell
from call_table.rows import ROWS
from known import known_bug
from peers import STUCK
from scene import BUILD, PATIENCE, Scene


def run_cell(fault, name):
    patience = STUCK if (fault.__name__, name) in BROKEN else PATIENCE
    with Scene() as scene:
        fault(Cell(scene, name.split()[0], ROWS[name], patience))


def column(fault, *languages):
    """Gives the fixture `cells` and a test, for a module to keep. Only the selected cells run."""
    @pytest.fixture(scope="module")
    def cells(request):
        names = [item.callspec.params["name"] for item in request.session.items
                 if item.module is request.module]
        with Scene() as shared, pytest.MonkeyPatch.context() as patch:
            shared.set_environment(patch)
            patch.setenv("PYTHONPATH", f"{BUILD / 'python'}:{pathlib.Path(__file__).parents[1]}")
            # In one interpreter, each cell's relays would wait whenever another cell starts a process.
            at_once = min(8, 2 * len(os.sched_getaffinity(0)))
            pool = ProcessPoolExecutor(at_once, multiprocessing.get_context("fork"))
            yield {name: pool.submit(run_cell, fault, name) for name in names}
            pool.shutdown(cancel_futures=True)

    def case(name):
        bug = BROKEN.get((fault.__name__, name))
        return pytest.param(name, marks=[known_bug(steady=bug.steady)] if bug else [])

    @pytest.mark.parametrize("name", [case(name) for name in ROWS if name.split()[0] in languages])
    def test(cells, name):
        cells[name].result()

    return cells, test
