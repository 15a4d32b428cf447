"""What the Python module promises beyond the library."""

import select
import signal

import fablock

from audit.clients.peer import status
from audit.drills.drill import NEVER_DEAD_MS, Drill, start_script, visit
from audit.faults.fleet import await_condition
from audit.faults.server import Server, url
from audit.workload import PATIENCE

INTERRUPTED = """
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    table.lock("job")
except KeyboardInterrupt:
    print("interrupted", flush=True)
    input()
"""

DROPPING = """
import threading, time
del table
print(flush=True)
input()
threading.Thread(target=kept.clear).start()
time.sleep(0.1)
print(flush=True)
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


def dropped_handles_release_the_gil(drill: Drill) -> None:
    """Dropping either reaches the server, which is paused. The script's other thread must go on."""
    for name, holding in [("guard", 'table.lock("job")'), ("table", "table")]:
        with Server(drill.region(f"dropped-{name}", NEVER_DEAD_MS)) as server:
            with start_script(url([server.port]), f"kept = [{holding}]" + DROPPING) as script:
                assert script.stdin and script.stdout
                script.stdout.readline()
                server.pause()
                print(file=script.stdin, flush=True)
                heard = select.select([script.stdout], [], [], PATIENCE / 3)[0]
                script.kill()
                drill.expect(f"another thread runs while a {name} is dropped", bool(heard), True)


def busy_interpreter_lives(drill: Drill) -> None:
    region = drill.region("busy", 2000)
    with fablock.Table(region) as table, start_script(region, BUSY) as script:
        assert script.stdout
        script.stdout.readline()
        dirty = visit(table, timeout=PATIENCE)[1]
        drill.expect("a holder that keeps the GIL past dead_after", [script.wait(), dirty], [0, False])
