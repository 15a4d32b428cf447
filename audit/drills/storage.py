"""What a region's file keeps and forgets: erasure, and positions through a restore."""

import os
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, eventually, outcome, visit_as_newcomer
from audit.drills.servers import BAD_REGION, REFUSED, server_with_backup, turn_back
from audit.faults.cluster import Cluster
from audit.faults.fleet import await_condition
from audit.faults.server import Server, url
from audit.files import stretches
from audit.workload import PATIENCE, run_command


def start_cluster(drill: Drill, name: str, stack: ExitStack) -> Cluster:
    (drill.folder / name).mkdir()
    region = drill.region(f"{name}/region", NEVER_DEAD_MS, "--mirrors", 3, "--stripes", 1)
    return Cluster(region, 0, stack, proxied=False)


def sizes_are_respected(drill: Drill) -> None:
    with fablock.Table(drill.region("sizes", NEVER_DEAD_MS)) as table:
        sizes = [outcome(lambda: table.domain("job", size).size) for size in (8192, 4096, 0, 12288)]
        drill.expect("a smaller, any and a larger size", sizes, [8192, 8192, 8192, "invalid_argument"])


def has_bytes(path: Path, word: bytes) -> bool:
    with path.open("rb", buffering=0) as file:
        return any(word in os.pread(file.fileno(), end - start, start) for start, end in stretches(file))


def erase(drill: Drill, region: str, disks: list[Path]) -> None:
    def stored(word: bytes) -> list[bool]:
        return [has_bytes(disk, word) for disk in disks]

    with fablock.Table(region) as table:
        drops: dict[bytes, Callable[[], object]] = {
            b"truncated-row": lambda: fablock.truncate_all([table.column("truncated-row")]),
            b"removed-row": lambda: table.remove("removed-row"),
        }
        table.column("kept").append(b"KEPT-ROW")
        for name, drop in drops.items():
            table.column(name.decode()).submit(name.upper() * 20).wait(PATIENCE)
            await_condition(lambda: all(stored(name.upper())), "the row to be on every disk")
            drop()
            if region.startswith("tcp://"):  # A log keeps it until its next checkpoint.
                await_condition(lambda: not any(stored(name.upper())), "the row to leave every disk")
            drill.expect(f"{region}: {name.decode()}", any(stored(name.upper())), False)
        drill.expect(f"{region}: another column", run_command("cat", region, "kept").stdout, "KEPT-ROW")


def dropped_rows_leave_the_file(drill: Drill) -> None:
    erase(drill, str(path := drill.region("erased", NEVER_DEAD_MS)), [path])
    with Server(drill.region("erased-served", NEVER_DEAD_MS)) as server:
        erase(drill, url([server.port]), [server.disk])
    with ExitStack() as stack:
        cluster = start_cluster(drill, "erased-mirrors", stack)
        erase(drill, cluster.url, [mirror.disk for mirror in cluster.mirrors])


def restore_repeats_no_position(drill: Drill) -> None:
    """The same backup is put back twice, and a reader has saved a position from each lost past."""
    with server_with_backup(drill, "twice-restored") as (server, backup):
        region = url([server.port])
        lost: list[fablock.Receipt] = []
        for turn in range(3):
            with fablock.Table(region, lease=NEVER_DEAD_MS / 1000) as table:
                column = table.column("job")
                receipts = [column.submit(b"row").wait(PATIENCE) for _ in range(3)]
                for last in lost:
                    above = [receipts[0].position > last.position, receipts[0].epoch > last.epoch]
                    drill.expect(f"after {turn} restores, a higher position and epoch", above, [True, True])
                    read = outcome(lambda: len(column.read(last.position)))
                    drill.expect("a saved position", read, "truncated")
                lost.append(receipts[-1])
            turn_back(server, backup)
            run_command("restore", "--accept-loss", region, check=True)


def two_lost_mirrors_need_a_restore(drill: Drill) -> None:
    with ExitStack() as stack:
        cluster = start_cluster(drill, "two-lost", stack)
        run_command("append", cluster.url, "rows", input="kept", check=True)
        before = int(visit_as_newcomer(cluster.url).stdout.split()[0])
        leader = cluster.mirrors[cluster.await_health()]
        for mirror in cluster.mirrors:
            mirror.stop()
        for mirror in cluster.mirrors:
            if mirror is not leader:
                mirror.disk.unlink()
            mirror.launch()
        status = eventually(lambda: str(visit_as_newcomer(cluster.url).returncode), passing=("69",))
        drill.expect("a newcomer", status, str(REFUSED))
        restore = "restore", "--above", before, cluster.url
        drill.expect("a restore that may lose nothing", run_command(*restore).returncode, BAD_REGION)
        run_command(*restore, "--accept-loss", check=True)
        epoch, dirty = visit_as_newcomer(cluster.url).stdout.split()
        drill.expect("once restored", [int(epoch) > before, dirty], [True, "1"])
        drill.expect("the rows", run_command("cat", cluster.url, "rows").stdout, "kept")
