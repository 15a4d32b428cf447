"""A peer's own lease, against the region's `dead_after`."""

import signal
import subprocess
import sys

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, outcome, visit
from audit.faults.server import Server, url
from audit.workload import PATIENCE

HOLD = """
import fablock, sys
guard = fablock.Table(sys.argv[1], host="holder", lease=float(sys.argv[2])).lock("job")
print(flush=True)
input()
try:
    guard.write(0, b"mine")
    print("written")
except fablock.Revoked:
    print("revoked")
"""


def pause_a_holder(region: str, lease: float, patience: float) -> list[object]:
    """Gives what the next locker was told, and then what became of the holder's write."""
    with fablock.Table(region, host="next", lease=NEVER_DEAD_MS / 1000) as table:
        visit(table, timeout=PATIENCE)
        words = [sys.executable, "-B", "-c", HOLD, region, str(lease)]
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as holder:
            assert holder.stdout
            holder.stdout.readline()
            holder.send_signal(signal.SIGSTOP)
            told = outcome(lambda: visit(table, timeout=patience)[1])
            holder.send_signal(signal.SIGCONT)
            return [told, holder.communicate("\n", PATIENCE)[0].strip()]


def each_peer_has_its_own(drill: Drill) -> None:
    for dead_after_ms, lease, patience, expected in [
        (20, NEVER_DEAD_MS / 1000, 1.0, ["timeout", "written"]),
        (NEVER_DEAD_MS, 1.0, PATIENCE / 3, [True, "revoked"]),
    ]:
        with Server(drill.region(f"lease-served-{dead_after_ms}", dead_after_ms)) as server:
            for region in (str(drill.region(f"lease-{dead_after_ms}", dead_after_ms)), url([server.port])):
                told = pause_a_holder(region, lease, patience)
                drill.expect(f"{region}: a lease of {lease} s", told, expected)
