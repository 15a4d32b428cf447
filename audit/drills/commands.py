"""`fablock run`, and formatting over a table that is in use."""

import os
import signal
import subprocess
import threading
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, eventually, outcome, stop_run, visit, visit_as_newcomer
from audit.faults.link import Link
from audit.faults.server import Server, url
from audit.workload import PATIENCE, command, run_command, state

# It prints its parent, which is the keeper, then itself, and a daemon that has left its session.
JOB = "setsid sleep 120 > /dev/null & echo $PPID $$ $!; exec sleep 120"

# Options and a command, then the exit status and whether the domain is left dirty. Each follows the last.
ENDINGS: list[tuple[list[str], list[str], int, bool]] = [
    ([], ["no-such-program"], 69, False),
    ([], ["false"], 1, True),
    ([], ["true"], 0, True),
    (["--mark-clean"], ["false"], 1, True),
    (["--mark-clean"], ["true"], 0, False),
    (["--mark-clean"], ["sh", "-c", "sleep 120 &"], 0, True),
]


def is_running(pid: int) -> bool:
    return state(pid) not in "ZX"


def interrupt_job(
    drill: Drill, step: str, region: Path, harm: Callable[[int, int], object], *, gone_first: bool = True
) -> int:
    """`harm` is given the process of `fablock run` and of its keeper. Gives the exit status."""
    with fablock.Table(region, host="next") as table, subprocess.Popen(
        command("run", "--mark-clean", region, step, "--", "sh", "-c", JOB),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    ) as run:
        assert run.stdout
        keeper, *job = map(int, run.stdout.readline().split())
        harm(run.pid, keeper)
        with table.lock(step, PATIENCE) as guard:
            if gone_first:
                drill.expect(f"{step}: processes left at the next grant", sum(map(is_running, job)), 0)
            drill.expect(f"{step}: the next owner is told dirty", guard.dirty, True)
        run.send_signal(signal.SIGCONT)
        status = run.wait(PATIENCE)
        if not gone_first:
            drill.expect(f"{step}: processes left at the end", sum(map(is_running, job)), 0)
        return status


def revoke_job(region: Path, run: int, grace: float) -> None:
    """It is not waited for, so that the next owner is waiting already when the lock is handed on."""
    threading.Thread(target=run_command, args=("revoke", "--grace", grace, "--pid", run, region)).start()


def kill_both(run: int, keeper: int) -> None:
    os.kill(run, signal.SIGSTOP)
    os.kill(keeper, signal.SIGKILL)
    os.kill(run, signal.SIGKILL)


def command_ends_with_its_lock(drill: Drill) -> None:
    region = drill.region("patient", NEVER_DEAD_MS)
    interrupt_job(drill, "killed", region, lambda run, _: os.kill(run, signal.SIGKILL))
    interrupt_job(drill, "group-killed", region, lambda run, _: os.killpg(run, signal.SIGKILL))
    interrupt_job(drill, "keeper-killed", region, lambda _, keeper: os.kill(keeper, signal.SIGKILL))
    interrupt_job(drill, "both-killed", region, kill_both)
    status = interrupt_job(drill, "terminated", region, lambda run, _: os.kill(run, signal.SIGTERM))
    drill.expect("terminated: exit status", status, 128 + signal.SIGTERM)
    status = interrupt_job(
        drill, "revoked", region, lambda run, _: revoke_job(region, run, grace=PATIENCE / 3)
    )
    drill.expect("revoked: exit status", status, 75)
    status = interrupt_job(
        drill, "no-grace", region, lambda run, _: revoke_job(region, run, grace=0), gone_first=False
    )
    drill.expect("no-grace: exit status", status, 75)
    status = interrupt_job(
        drill, "stopped", drill.region("brisk", 2000), lambda run, _: os.kill(run, signal.SIGSTOP)
    )
    drill.expect("stopped: exit status", status, 75)


def command_freezes_when_cut_off(drill: Drill) -> None:
    with Server(drill.region("cut-off", 2000)) as server, closing(Link([server.port])) as link:
        words = command("run", url(link.ports), "job", "--", "sh", "-c", JOB)
        with fablock.Table(url([server.port]), host="next") as table, subprocess.Popen(
            words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ) as run:
            assert run.stdout
            _, *job = map(int, run.stdout.readline().split())
            link.cut("up", "down")
            with table.lock("job", PATIENCE) as guard:
                awake = [pid for pid in job if state(pid) not in "TZX"]
                drill.expect(
                    "cut off: processes awake at the next grant, and dirty", [awake, guard.dirty], [[], True]
                )
            link.heal()
            drill.expect("cut off: exit status", run.wait(PATIENCE), 75)
            drill.expect("cut off: processes left at the end", sum(map(is_running, job)), 0)


def exit_statuses(drill: Drill) -> None:
    region = drill.region("statuses", NEVER_DEAD_MS)
    with fablock.Table(region) as table:
        with table.lock("job"):
            drill.expect("-n while it is held", visit_as_newcomer(region, "-n").returncode, 1)
            drill.expect("-w and -E", visit_as_newcomer(region, "-w", 0.05, "-E", 9).returncode, 9)
        for options, job, status, dirty in ENDINGS:
            done = run_command("run", *options, region, "job", "--", *job)
            drill.expect(f"{options} {job}", [done.returncode, visit(table)[1]], [status, dirty])


def short_pause_costs_nothing(drill: Drill) -> None:
    region = drill.region("pause", NEVER_DEAD_MS)
    words = command("run", region, "job", "--", "sh", "-c", "echo $PPID; read _")
    with fablock.Table(region) as table, subprocess.Popen(
        words, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as run:
        assert run.stdout
        holders = stop_run(run.pid, int(run.stdout.readline()))
        drill.expect("lock behind a paused holder", outcome(lambda: visit(table, timeout=0.3)), "timeout")
        drill.expect("try_lock behind it", outcome(lambda: table.try_lock("job").epoch), "busy")
        for pid in holders:
            os.kill(pid, signal.SIGCONT)
        run.communicate(b"\n", PATIENCE)
        drill.expect("it ends in good order", [run.returncode, visit(table)[1]], [0, False])


def formatting_spares_or_revokes(drill: Drill) -> None:
    region = drill.region("format", NEVER_DEAD_MS)
    with fablock.Table(region) as table:
        guard = table.lock("job")
        drill.expect("format over a table", outcome(lambda: fablock.format(region)), "already_exists")
        drill.expect("its holder goes on", outcome(lambda: guard.write(0, b"kept")), None)
        fablock.format(region, peers=4, domains=4, size=1 << 24, overwrite=True)
        drill.expect("after an overwrite", outcome(lambda: guard.write(0, b"late")), "revoked", "bad_region")
        drill.expect("its table", eventually(lambda: visit(table)), "bad_region")
    for name, content in [
        ("empty", b""),
        ("foreign", b"text\n" * 9999),
        ("short", region.read_bytes()[: 1 << 22]),
    ]:
        (path := drill.folder / f"{name}.disk").write_bytes(content)
        drill.expect(
            f"opening a file that is {name}", outcome(lambda: fablock.Table(path).close()), "bad_region"
        )
