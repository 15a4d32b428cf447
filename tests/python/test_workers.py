"""A multiprocessing worker that returns leaves by os._exit(), and must not drop its queued rows."""

import subprocess
import sys

import fablock
import pytest

from conftest import PATIENCE

# The holder lets go only once the worker's own finalizer shows that it is ending.
PROGRAM = """
import concurrent.futures, multiprocessing, multiprocessing.util, pathlib, sys, threading, time
region, method, kind = sys.argv[1:]
ending = pathlib.Path(region + ".ending")
kept = []

def work():
    import fablock
    kept.append(fablock.Table(region).column("events"))
    for number in range(100):
        kept[0].submit(b"%d" % number)
    multiprocessing.util.Finalize(None, ending.touch, exitpriority=0)

def work_after_the_return():
    import fablock
    import_after_the_return()

def import_after_the_return():
    threading.Thread(target=lambda: (threading.main_thread().join(), work(), ending.touch())).start()

def hold(table, held):
    with table.lock("events"):
        held.set()
        while not ending.exists():
            time.sleep(0.005)
        time.sleep(0.05)

if __name__ == "__main__":
    import fablock
    context, held = multiprocessing.get_context(method), threading.Event()
    threading.Thread(target=hold, args=(fablock.Table(region), held)).start()
    held.wait()
    if kind == "pool":
        pool = context.Pool(1)
        pool.apply(work), pool.close(), pool.join()
    elif kind == "executor":
        with concurrent.futures.ProcessPoolExecutor(1, context) as executor:
            executor.submit(work).result()
    else:
        targets = {"process": work, "thread": work_after_the_return, "late import": import_after_the_return}
        worker = context.Process(target=targets[kind])
        worker.start(), worker.join()
"""


@pytest.mark.parametrize("kind", ["process", "pool", "executor", "thread", "late import"])
@pytest.mark.parametrize("method", [pytest.param("fork", id="forked_workers"), "forkserver", "spawn"])
def test_workers_flush_as_they_return(tmp_path, method, kind):
    region, program = str(tmp_path / "region"), tmp_path / "program.py"
    fablock.format(region, peers=4, domains=4, size=2**24, dead_after=600, profile="free")
    program.write_text(PROGRAM)
    subprocess.run([sys.executable, program, region, method, kind], check=True, timeout=PATIENCE)
    with fablock.Table(region) as table:
        assert len(table.column("events").read()) == 100
