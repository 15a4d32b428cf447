"""Columns: the dirty notice, damage, and `fablock append` through revocations."""

import mmap
import subprocess
from concurrent.futures import ThreadPoolExecutor

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, outcome, visit
from audit.faults.server import Server, url
from audit.workload import PATIENCE, command, run_command

DAMAGED = 65


def repair_leaves_the_notice(drill: Drill) -> None:
    with fablock.Table(drill.region("notice", NEVER_DEAD_MS)) as table:
        with table.lock("rows") as guard:
            guard.mark_dirty()
        for cleans in (False, True):
            told = table.column("rows", mark_clean=cleans).append(b"row").dirty
            drill.expect(f"mark_clean={cleans}", [told, visit(table, "rows")[1]], [True, not cleans])


def damaged_row_is_never_served(drill: Drill) -> None:
    region, row = drill.region("damaged", NEVER_DEAD_MS), b"a row to be damaged"
    with fablock.Table(region) as table:
        table.column("rows").append(row)
        table.column("spared").append(b"intact")
        with region.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
            content[content.find(row)] ^= 1
        drill.expect("a read", outcome(lambda: len(table.column("rows").read())), "corrupt")
    done = run_command("cat", region, "rows")
    drill.expect("cat", [done.returncode, done.stdout], [DAMAGED, ""])
    drill.expect("check", run_command("check", region).returncode, 1)
    drill.expect("another column", run_command("cat", region, "spared").stdout, "intact")


def each_line_lands_once(drill: Drill) -> None:
    lines = "".join(f"{number}\n" for number in range(3000))
    with Server(drill.region("lines", NEVER_DEAD_MS)) as server, ThreadPoolExecutor() as pool:
        region = url([server.port])
        with subprocess.Popen(command("append", "--lines", region, "rows"), stdin=subprocess.PIPE) as append:
            fed = pool.submit(append.communicate, lines.encode(), PATIENCE)
            revocations = 0
            while not fed.done() and revocations < 30:
                revocations += run_command("revoke", "--pid", append.pid, region).returncode == 0
        landed = run_command("cat", region, "rows").stdout == lines
        drill.expect(f"through {revocations} revocations", [append.returncode, landed], [0, True])
