"""A user's slips, none of which may cost data or a healthy peer."""

import subprocess
from contextlib import closing, suppress
from typing import cast

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, outcome, start_script, visit_as_newcomer
from audit.drills.servers import restore_old_copy
from audit.faults.server import Server, copy_disk, format_region, url
from audit.workload import PATIENCE, command, run_command

WRONG_USAGE, BAD_REGION = 64, 65

HOLD = """
with table.lock("held") as guard:
    print(flush=True)
    input()
    guard.write(0, b"mine")
"""


def closed_streams_spare_the_region(drill: Drill) -> None:
    for fabric in ("shim", "direct"):
        region = drill.region(f"closed-{fabric}", NEVER_DEAD_MS, "--fabric", fabric)
        run_command("append", region, "rows", input="row" * 5000, check=True)
        for closed in (">&-", "<&- >&-", ">&- 2>&-", "<&- >&- 2>&-"):
            for words in (["cat", region, "rows"], ["run", region, "job", "--", "echo", "x" * 5000]):
                shell = ["sh", "-c", f'"$@" {closed}', "sh", *command(*words)]
                subprocess.run(shell, stderr=subprocess.DEVNULL, timeout=PATIENCE)
        intact = run_command("cat", region, "rows").stdout == "row" * 5000
        drill.expect(f"{fabric}: the row is intact", intact, True)
        drill.expect(f"{fabric}: fablock check", run_command("check", region).returncode, 0)


def positions_mean_what_they_say(drill: Drill) -> None:
    region = drill.region("positions", NEVER_DEAD_MS)
    with fablock.Table(region) as table:
        column = table.column("rows")
        positions = [column.append(b"row").position for _ in range(12)]
        run_command("truncate", "--before", f"0{positions[10]}", region, "rows")
        drill.expect("a position with a leading zero", len(column.read()), 2)
        negative = run_command("truncate", "--before", -1, region, "rows")
        drill.expect("a negative one", negative.returncode, WRONG_USAGE)
        with column.domain.lock() as guard, suppress(TypeError):
            guard.truncate(cast(int, None))
        drill.expect("the rows, after that and after None", len(column.read()), 2)


def reader_notices_a_format(drill: Drill) -> None:
    def read_across_a_format(region: str) -> object:
        run_command("append", region, "rows", input="old", check=True)
        reader = fablock.ColumnReader(region, "rows")
        reader.read()
        format_region(region, NEVER_DEAD_MS, "--force")
        run_command("append", region, "rows", input="new", check=True)
        return outcome(lambda: len(reader.read()))

    drill.expect("by path", read_across_a_format(str(drill.region("reader", NEVER_DEAD_MS))), "bad_region")
    with Server(drill.region("reader-served", NEVER_DEAD_MS)) as server:
        drill.expect("through a server", read_across_a_format(url([server.port])), "refused")


def backup_grants_no_epoch_again(drill: Drill) -> None:
    for fabric in ("shim", "direct"):
        region = drill.region(f"backed-up-{fabric}", NEVER_DEAD_MS, "--fabric", fabric)
        run_command("append", region, "job", input="kept", check=True)
        copy_disk(region, backup := region.with_suffix(".backup"))
        highest = int(visit_as_newcomer(region).stdout.split()[0])
        drill.expect(f"{fabric}: joining a backup", visit_as_newcomer(backup).returncode, BAD_REGION)
        with closing(Server(backup)) as server:
            granted = server.start() and visit_as_newcomer(url([server.port])).returncode == 0
            drill.expect(f"{fabric}: a grant from a server on it", granted, False)
        drill.expect(f"{fabric}: reading it", run_command("cat", backup, "job").stdout, "kept")
        restore_old_copy(drill, backup)
        epoch, dirty = visit_as_newcomer(backup).stdout.split()
        drill.expect(f"{fabric}: once restored", [int(epoch) > highest, dirty], [True, "1"])


def copy_of_a_direct_file_kills_nobody(drill: Drill) -> None:
    """The copy names the original's holder, and never sees it beat."""
    region = drill.region("original", 1000, "--fabric", "direct")
    run_command("append", region, "rows", input="kept", check=True)
    with start_script(region, HOLD) as script:
        assert script.stdout
        script.stdout.readline()
        for name in ("restored", "formatted"):
            copy_disk(region, region.with_suffix(f".{name}"))
        copy = region.with_suffix(".restored")
        drill.expect("joining the copy", visit_as_newcomer(copy).returncode, BAD_REGION)
        drill.expect("reading it", run_command("cat", copy, "rows").stdout, "kept")
        run_command("revoke", "--wait", 1, "--pid", script.pid, copy)
        restore_old_copy(drill, copy)
        drill.expect("joining it once restored", visit_as_newcomer(copy).returncode, 0)
        format_region(region.with_suffix(".formatted"), 1000, "--force", "--fabric", "direct")
        script.communicate("\n", PATIENCE)
        drill.expect("the original's holder", script.returncode, 0)
