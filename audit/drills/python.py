"""What the Python module promises beyond the library."""

import signal

import fablock

from audit.clients.peer import status
from audit.drills.drill import NEVER_DEAD_MS, Drill, start_script, visit
from audit.faults.fleet import await_condition
from audit.workload import PATIENCE

INTERRUPTED = """
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    table.lock("job")
except KeyboardInterrupt:
    print("interrupted", flush=True)
    input()
"""

# A call through PyDLL keeps the GIL.
BUSY = """
with table.lock("job") as guard:
    print(flush=True)
    ctypes.PyDLL(None).sleep(3)
    guard.write(0, b"mine")
"""


def forgotten_guards_are_dirty(drill: Drill) -> None:
    region = drill.region("forgotten", NEVER_DEAD_MS)
    with fablock.Table(region) as table:
        table.lock("collected")
        drill.expect("a guard that is collected", visit(table, "collected", PATIENCE)[1], True)
        start_script(region, 'guard = table.lock("left")').communicate(timeout=PATIENCE)
        drill.expect("a guard held at the interpreter's exit", visit(table, "left", PATIENCE)[1], True)


def interrupted_wait_holds_nothing(drill: Drill) -> None:
    region = drill.region("interrupted", NEVER_DEAD_MS)
    with fablock.Table(region) as table:
        guard = table.lock("job")
        with start_script(region, INTERRUPTED) as script:
            assert script.stdout
            await_condition(lambda: status(str(region))["totals"]["waiters"], "the script to wait")
            script.send_signal(signal.SIGINT)
            drill.expect("Ctrl-C ends a wait", script.stdout.readline(), "interrupted\n")
            guard.unlock()
            drill.expect("the next grant is clean", visit(table, timeout=PATIENCE / 3)[1], False)
            script.communicate("\n")


def busy_interpreter_lives(drill: Drill) -> None:
    region = drill.region("busy", 2000)
    with fablock.Table(region) as table, start_script(region, BUSY) as script:
        assert script.stdout
        script.stdout.readline()
        dirty = visit(table, timeout=PATIENCE)[1]
        drill.expect("a holder that keeps the GIL past dead_after", [script.wait(), dirty], [0, False])
