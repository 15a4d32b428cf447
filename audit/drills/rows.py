"""Columns: the dirty notice, damage, and `fablock append` through revocations."""

import mmap
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from subprocess import PIPE

import fablock

from audit.clients.command import token_in_doubt
from audit.drills.drill import NEVER_DEAD_MS, Drill, outcome, start_script, visit
from audit.drills.stripes import two_servers
from audit.faults.link import Link
from audit.faults.server import Server, url
from audit.workload import PATIENCE, command, run_command

DAMAGED = 65

APPEND_LARGE_ROWS = """
columns = [table.column(name) for name in "abc"]
for number in range(25):
    fablock.append_all(columns, [bytes([number]) * 300_000] * 3)
    print(flush=True)
input()
"""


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


def cut_an_append_short(link: Link, name: str, direction: str) -> tuple[int, str | None]:
    """Gives the number of rows that were confirmed, and the token of one that was left in doubt."""
    words = command("append", "--lines", "--json", "--wait", 0.3, url(link.ports), name)
    with subprocess.Popen(words, stdin=PIPE, stdout=PIPE, stderr=PIPE, text=True) as append:
        assert append.stdin and append.stdout and append.stderr
        print("row\n" * 5000, end="", file=append.stdin, flush=True)
        first = append.stdout.readline()
        time.sleep(random.uniform(0, 0.02))
        link.cut(direction)
        time.sleep(0.05)
        link.cut("up", "down")
        link.reset()
        append.stdin.close()
        watchdog = threading.Timer(PATIENCE / 3, append.kill)
        watchdog.start()
        confirmed, said = (first + append.stdout.read()).count("\n"), append.stderr.read()
        watchdog.cancel()
    if append.returncode < 0:
        raise TimeoutError("fablock append --wait 0.3 did not return while its link was cut")
    link.heal()
    return confirmed, token_in_doubt(append.returncode, said)


def settles_rightly(drill: Drill, server: Server, direction: str) -> bool:
    """Gives whether the append left a row in doubt. Any other failure must have appended nothing more."""
    region, name = url([server.port]), f"{direction}/{drill.recorder.unique_word()}"
    with closing(Link([server.port])) as link:
        confirmed, token = cut_an_append_short(link, name, direction)
        answer = run_command("settle", region, token).returncode if token else 1
        run_command("run", region, name, "--", "true", check=True)  # No write is under way after this.
    rows = run_command("cat", region, name).stdout.count("\n")
    drill.expect(f"{name}: settle's status, and rows unconfirmed", [answer, rows - confirmed], [0, 1], [1, 0])
    return bool(token)


def row_in_doubt_is_settled(drill: Drill) -> None:
    """With its replies cut the row may well have landed, and with its requests cut it may well not."""
    with Server(drill.region("doubt", 1000)) as server, ThreadPoolExecutor(4) as pool:
        trial = partial(settles_rightly, drill, server)
        in_doubt = any(sum(pool.map(trial, ["down", "up"] * 2)) for _ in range(10))
        drill.expect("some append exits with 71", in_doubt, True)


def large_rows_are_whole(drill: Drill) -> None:
    """Each row spans many frames and both stripes, and its writer is killed at any point."""
    with two_servers(drill, "large-served") as (_, _, served):
        for region in (str(drill.region("large", NEVER_DEAD_MS)), served):
            with fablock.Table(region) as table:
                columns = [table.column(name, 1 << 23) for name in "abc"]
                for _ in range(4):
                    with start_script(region, APPEND_LARGE_ROWS) as script:
                        assert script.stdout
                        confirmed = script.stdout.readline()
                        time.sleep(random.uniform(0, 0.02))
                        script.kill()
                        count = (confirmed + script.stdout.read()).count("\n")
                    with table.lock_all(list("abc"), PATIENCE) as guards:
                        found = [[[len(row), *set(row)] for row in guard.rows()] for guard in guards]
                        unlocked = [len(column.read()) for column in columns]
                        for guard in guards:
                            guard.truncate()
                    allowed = [
                        [[[[300_000, n] for n in range(rows)]] * 3, [rows] * 3] for rows in (count, count + 1)
                    ]
                    drill.expect(f"{region}: {count} rows confirmed", [found, unlocked], *allowed)


def rows_and_bytes_do_not_mix(drill: Drill) -> None:
    with fablock.Table(drill.region("kinds", NEVER_DEAD_MS)) as table:
        with table.lock("rows") as rows, table.lock("bytes") as plain:
            rows.append(b"row")
            plain.write(0, b"bytes")
            drill.expect("a write to a column", outcome(lambda: rows.write(0, b"x")), "invalid_argument")
            drill.expect(
                "an append to plain bytes", outcome(lambda: plain.append(b"x").position), "invalid_argument"
            )
            kept = bytes(rows.rows().view()) + plain.read(0, 5)
            drill.expect("both are as they were", kept.decode(), "rowbytes")


def each_line_lands_once(drill: Drill) -> None:
    lines = "".join(f"{number}\n" for number in range(3000))
    with Server(drill.region("lines", NEVER_DEAD_MS)) as server, ThreadPoolExecutor() as pool:
        region = url([server.port])
        with subprocess.Popen(command("append", "--lines", region, "rows"), stdin=PIPE) as append:
            fed = pool.submit(append.communicate, lines.encode(), PATIENCE)
            revocations = 0
            while not fed.done() and revocations < 30:
                revocations += run_command("revoke", "--pid", append.pid, region).returncode == 0
        landed = run_command("cat", region, "rows").stdout == lines
        drill.expect(f"through {revocations} revocations", [append.returncode, landed], [0, True])
