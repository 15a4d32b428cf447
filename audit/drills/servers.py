"""Word servers: pauses, crashes, secrets, and disks that have lost writes."""

import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager
from pathlib import Path
from typing import cast

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, eventually, outcome, refusal, visit, visit_as_newcomer
from audit.faults.link import Link
from audit.faults.server import Server, copy_disk, url
from audit.workload import PATIENCE, run_command

DEAD_AFTER_MS = 500
BAD_REGION, REFUSED = 65, 77


def epoch_of(table: fablock.Table) -> int:
    """The epoch of a grant, or 0 if there is none to be had."""
    grant = eventually(lambda: visit(table))
    return int(grant[0]) if isinstance(grant, tuple) else 0


def pause_accuses_nobody(drill: Drill) -> None:
    with Server(drill.region("paused", 2000)) as server:
        with fablock.Table(url([server.port])) as holder, fablock.Table(
            url([server.port]), host="other"
        ) as other:
            domain, guard = other.domain("job"), holder.lock("job")
            server.pause()
            drill.expect("lock() returns while it is paused", outcome(lambda: domain.lock(0.1)), "timeout")
            drill.expect("and so does try_lock()", outcome(domain.try_lock), "busy")
            time.sleep(3)
            server.send(signal.SIGCONT)
            drill.expect("the holder still holds", outcome(lambda: guard.write(0, b"mine")), None)
            guard.unlock()
            drill.expect("the waiter that gave up", outcome(lambda: visit(other, timeout=20)[1]), False)


def deadlines_outlast_a_pause(drill: Drill) -> None:
    """Some calls are waiting when the server stops, and others begin afterwards."""
    with Server(drill.region("deadlines", NEVER_DEAD_MS)) as server, ThreadPoolExecutor(16) as pool:
        holder, waiter = (fablock.Table(url([server.port]), host=host) for host in ("one", "two"))
        names = [f"held/{index}" for index in range(4)]
        waiter.domain("free")
        columns, guards = [waiter.column(name) for name in names], holder.lock_all(names)
        calls: dict[str, Callable[[], object]] = {
            "lock": lambda: columns[0].domain.lock(1),
            "lock_all": lambda: waiter.lock_all(["free", names[1]], 1),
            "append": lambda: columns[2].append(b"row", 1),
            "remove": lambda: waiter.remove(names[3], 1),
        }
        started = {f"a waiting {name}": pool.submit(outcome, call) for name, call in calls.items()}
        time.sleep(0.3)
        server.pause()
        calls["read"] = lambda: columns[0].read(timeout=1)
        calls["domain"] = lambda: waiter.domain("new", timeout=1)
        started |= {f"a new {name}": pool.submit(outcome, call) for name, call in calls.items()}
        wait(started.values(), PATIENCE / 3)
        for step, call in started.items():
            drill.expect(step, str(call.result()) if call.done() else "still waiting", "timeout")
        server.send(signal.SIGCONT)
        for guard in guards:
            guard.unlock()
        for name in ["free", *names]:
            drill.expect(
                f"{name} afterwards", outcome(lambda: visit(holder, name, PATIENCE / 3)[0] > 0), True
            )


def crash_loses_nothing(drill: Drill) -> None:
    with Server(drill.region("crashed", DEAD_AFTER_MS)) as server:
        region = url([server.port])
        for turn in range(3):
            run_command("append", region, "rows", input=f"{turn}\n", check=True)
            before = visit_as_newcomer(region).stdout.split()
            server.stop()
            server.start()
            after = visit_as_newcomer(region).stdout.split()
            drill.expect("epochs rise with no peer left to remember", int(after[0]) > int(before[0]), True)
        drill.expect("the rows", run_command("cat", region, "rows").stdout, "0\n1\n2\n")


def strangers_are_refused(drill: Drill) -> None:
    secret, wrong = drill.folder / "secret", drill.folder / "wrong"
    for path in (secret, wrong):
        path.touch(0o600)
        path.write_text(f"{path.name} " * 8)
    disk = drill.region("guarded", DEAD_AFTER_MS)
    with Server(disk, "--secret-file", secret) as server:
        region = url([server.port])
        drill.expect("the right secret", visit_as_newcomer(region, "--secret-file", secret).returncode, 0)
        drill.expect("a wrong secret", visit_as_newcomer(region, "--secret-file", wrong).returncode, REFUSED)
        drill.expect("no secret", visit_as_newcomer(region).returncode, REFUSED)
        drill.expect("the served file by its path", visit_as_newcomer(disk).returncode != 0, True)
        drill.expect("formatting the served file", run_command("init", "--force", disk).returncode != 0, True)
        with closing(Server(disk)) as second:
            drill.expect("a second server on the file", second.start(), False)
    (blank := drill.folder / "blank.disk").touch()
    with closing(Server(blank)) as server:
        drill.expect("a server on an empty file", server.start(), False)


@contextmanager
def server_with_backup(drill: Drill, name: str) -> Iterator[tuple[Server, Path]]:
    with Server(drill.region(name, DEAD_AFTER_MS)) as server:
        visit_as_newcomer(url([server.port]))
        server.stop()
        copy_disk(server.disk, backup := server.disk.with_suffix(".old"))
        server.start()
        yield server, backup


def turn_back(server: Server, backup: Path) -> None:
    """Writes over the same file, so that nothing but its content shows that it is old."""
    server.stop()
    copy_disk(backup, server.disk)
    server.start()


def restore_old_copy(drill: Drill, region: str | Path) -> None:
    """It lacks the original's later writes, and the operator must agree to that."""
    refusal = run_command("restore", region)
    losses = [line.endswith("remembers later state") for line in refusal.stderr.splitlines()[1:-1]]
    drill.expect("restoring an old copy unasked", [refusal.returncode, losses], [BAD_REGION, [True]])
    run_command("restore", "--accept-loss", region, check=True)


def copy_is_refused(drill: Drill) -> None:
    with server_with_backup(drill, "copied") as (server, backup):
        region = url([server.port])
        highest = max(int(visit_as_newcomer(region).stdout.split()[0]) for _ in range(3))
        server.stop()
        server.start(backup)
        drill.expect("a newcomer to a backup", visit_as_newcomer(region).returncode, REFUSED)
        drill.expect("a reader", run_command("cat", region, "job").returncode, REFUSED)
        restore_old_copy(drill, region)
        epoch, dirty = visit_as_newcomer(region).stdout.split()
        drill.expect("once restored", [int(epoch) > highest, dirty], [True, "1"])


def moved_disk_is_served(drill: Drill) -> None:
    with Server(drill.region("moved", DEAD_AFTER_MS)) as server:
        run_command("append", url([server.port]), "rows", input="kept", check=True)
        server.stop()
        copy_disk(server.disk, copy := server.disk.with_name("moved-here.disk"))
    with Server(copy, "--moved") as server:
        drill.expect("rows on a moved disk", run_command("cat", url([server.port]), "rows").stdout, "kept")


def old_disk_is_refused(drill: Drill) -> None:
    with server_with_backup(drill, "witnessed") as (server, backup), closing(Link([server.port])) as link:
        with fablock.Table(url(link.ports), join_timeout=5) as witness:
            for _ in range(3):
                epoch_of(witness)
            link.cut("up", "down")
            turn_back(server, backup)
            for _ in range(5):  # The old disk gets ahead of all that the witness has seen.
                visit_as_newcomer(url([server.port]))
                server.stop()
                server.start()
            link.reset()
            link.heal()
            drill.expect("a peer that saw later state", refusal(witness), "refused")
        server.stop()
        server.start()
        drill.expect(
            "a newcomer, once the server knows", visit_as_newcomer(url([server.port])).returncode, REFUSED
        )


def restore_goes_past_every_epoch(drill: Drill) -> None:
    with server_with_backup(drill, "restored") as (server, backup):
        region = url([server.port])
        with fablock.Table(region) as survivor:
            highest = max(epoch_of(survivor) for _ in range(5))
            guard = cast(fablock.Guard, eventually(lambda: survivor.lock("held", 1)))
            turn_back(server, backup)
            drill.expect(
                "a write to the old disk", outcome(lambda: guard.write(0, b"x")), "revoked", "refused"
            )
            eventually(lambda: visit(survivor), 1)
            drill.expect("without --accept-loss", run_command("restore", region).returncode, BAD_REGION)
            drill.expect("restore", run_command("restore", "--accept-loss", region).returncode, 0)
            epoch, dirty = visit_as_newcomer(region).stdout.split()
            drill.expect("the next grant is higher, and dirty", [int(epoch) > highest, dirty], [True, "1"])
            drill.expect("a guard from before", outcome(lambda: guard.write(0, b"x")), "revoked", "refused")
            drill.expect("a table from before", eventually(lambda: visit(survivor), 1), "refused")
        with fablock.Table(region) as reopened:
            drill.expect("the same process opens it again", epoch_of(reopened) > int(epoch), True)
        turn_back(server, backup)
        run_command("restore", "--accept-loss", "--above", 1 << 45, region, check=True)
        drill.expect("--above", int(visit_as_newcomer(region).stdout.split()[0]) > 1 << 45, True)
