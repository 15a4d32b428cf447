"""Limits, deletion, the order of threads, and fencing on the direct back end."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import fablock

from audit.clients.peer import status
from audit.drills.drill import NEVER_DEAD_MS, Drill, eventually, outcome, start_script, stop_run, visit
from audit.faults.fleet import await_condition
from audit.faults.server import Server, url
from audit.workload import PATIENCE, command, run_command


def limits_are_refused(drill: Drill) -> None:
    region = drill.folder / "limits.disk"
    fablock.format(region, peers=1, domains=2, size=1 << 24, dead_after=NEVER_DEAD_MS / 1000)
    with fablock.Table(region) as table:
        column = table.column("n" * 48, 4096)
        column.append(b"kept")
        steps: list[tuple[str, Callable[[], object]]] = [
            ("no_seat", lambda: fablock.Table(region, join_timeout=0.2).close()),
            ("invalid_argument", lambda: table.domain("n" * 49).size),
            ("invalid_argument", lambda: table.domain("two words").size),
            ("not_found", lambda: table.find("missing").size),
            ("pool_full", lambda: table.domain("huge", 1 << 24).size),
            ("column_full", lambda: column.append(bytes(4064)).position),
            ("invalid_argument", lambda: column.append(bytes(4096)).position),
            ("out_of_range", lambda: table.lock("second").write(table.find("second").size - 1, b"ab")),
            ("table_full", lambda: table.domain("third", 4096).size),
        ]
        for error, action in steps:
            drill.expect(error, outcome(action), error)
        with column.domain.lock():
            drill.expect("cat needs no seat or lock", run_command("cat", region, "n" * 48).stdout, "kept")
            for look in ("status", "metrics", "check"):
                drill.expect(f"nor does {look}", run_command(look, region).returncode, 0)


def threads_take_turns(drill: Drill) -> None:
    with fablock.Table(drill.region("threads", NEVER_DEAD_MS)) as table, ThreadPoolExecutor(4) as pool:
        domain, arrivals = table.domain("job"), threading.Semaphore(0)

        def take_turn() -> int:
            arrivals.release()
            with domain.lock(PATIENCE) as guard:
                return guard.epoch

        turns = []
        with domain.lock():
            for _ in range(4):
                turns.append(pool.submit(take_turn))
                arrivals.acquire()
                time.sleep(0.5)  # Nothing outside the peer shows that a thread has joined its queue.
        epochs = [turn.result() for turn in turns]
        drill.expect("the threads' epochs, in order of arrival", epochs, sorted(set(epochs)))


def tokens_are_never_guessed(drill: Drill) -> None:
    with fablock.Table(drill.region("tokens", NEVER_DEAD_MS)) as table:
        column = table.column("rows", 4096)
        token = column.append(b"first").token
        with fablock.Table(drill.region("tokens-elsewhere", NEVER_DEAD_MS)) as other:
            other.column("rows", 4096).append(b"first")
            drill.expect("in another table", outcome(lambda: other.settle(token)), "invalid_argument")
        with column.domain.lock() as guard:
            guard.truncate()
        drill.expect("after a truncation", outcome(lambda: table.settle(token)), True)
        for _ in range(200):
            with column.domain.lock() as guard:
                guard.truncate()
                last = guard.append(b"later").token
        drill.expect("once its place is reused", outcome(lambda: table.settle(token)), True)
        table.remove("rows")
        successor = table.column("rows", 4096)
        drill.expect("rows in a new domain of that name", len(successor.read()), 0)
        drill.expect("after a deletion", outcome(lambda: table.settle(last)), "deleted")
        drill.expect("a reader of the old domain", outcome(lambda: len(column.read())), "deleted")


def new_domains_read_as_zeros(drill: Drill) -> None:
    """A write at the far end skips all that the last domain in that place held."""
    size = 1 << 21
    with Server(drill.region("zeros-served", NEVER_DEAD_MS)) as server:
        direct = drill.region("zeros-direct", NEVER_DEAD_MS, "--fabric", "direct")
        for region in (drill.region("zeros", NEVER_DEAD_MS), direct, url([server.port])):
            with fablock.Table(str(region)) as table:
                for turn in range(2):
                    with table.domain("job", size).lock() as guard:
                        before = guard.read(0, size).count(0)
                        guard.write(size - 3, b"x")
                        drill.expect(
                            f"{region}, turn {turn}", [before, guard.read(0, size).count(0)], [size, size - 1]
                        )
                        guard.write(0, b"x" * size)
                    table.remove("job")


def revocation_can_be_final(drill: Drill) -> None:
    region = drill.region("final", NEVER_DEAD_MS)
    with fablock.Table(region, rejoin=False) as table:
        visit(table)
        run_command("revoke", region, table.identity[0], check=True)
        drill.expect("a peer that must not rejoin", eventually(lambda: visit(table), 0.3), "revoked")


def revocation_reaches_waiters(drill: Drill) -> None:
    region = drill.region("waiters", NEVER_DEAD_MS)
    with fablock.Table(region) as table, ThreadPoolExecutor() as pool:
        guard = table.lock("job")
        waiter = pool.submit(outcome, lambda: visit(table, timeout=PATIENCE / 3)[1])
        time.sleep(0.1)
        run_command("revoke", region, table.identity[0], check=True)
        drill.expect("a thread that waits behind its own peer's guard", waiter.result(), "revoked")
        drill.expect("the guard", outcome(guard.check), "revoked")


def every_revocation_is_told(drill: Drill) -> None:
    """An append that the revocation was too late to stop must leave the news for the next."""
    region = drill.region("told", NEVER_DEAD_MS)
    with fablock.Table(region) as table, ThreadPoolExecutor() as pool:
        column = table.column("rows", 1 << 24)

        def append_until_after(revocation: Future[object]) -> None:
            while not revocation.done():
                column.append(b"row")
                time.sleep(0)
            column.append(b"row")

        for _ in range(10):
            with column.domain.lock() as guard:
                guard.truncate()
            revocation: Future[object] = pool.submit(run_command, "revoke", region, table.identity[0])
            told = outcome(lambda: append_until_after(revocation))
            drill.expect("appends across a revocation", told, "revoked", "unknown_outcome")
            revocation.result()


def newcomer_reclaims_everything(drill: Drill) -> None:
    """The only seat's peer has crashed. The next to join asks for none of its domains."""
    region = drill.folder / "last-peer.disk"
    fablock.format(region, peers=1, domains=4, size=1 << 24, dead_after=1)
    with start_script(region, 'guards = table.lock_all(list("abcd"))\nprint(flush=True)\ninput()') as script:
        assert script.stdout
        script.stdout.readline()
        script.kill()

    def states() -> list[list[object]]:
        return [[domain["state"], domain["dirty"]] for domain in status(str(region))["domains"]]

    with fablock.Table(region, host="newcomer"):
        await_condition(lambda: all(state == "free" for state, _ in states()), "the domains to be freed")
        drill.expect("the domains of the last peer", states(), [["free", True]] * 4)


def unfenced_host_keeps_its_domains(drill: Drill) -> None:
    """Every peer here is a command, because revoking a peer of a direct region kills its process."""
    region = drill.region("fencing", 1500, "--fabric", "direct", "--hosts", "near,far")
    # With the keeper stopped too, nothing of that host acts.
    words = command("run", "--host", "far", region, "job", "--", "sh", "-c", "echo $PPID; read _")
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as run:
        assert run.stdout
        keeper = int(run.stdout.readline())

        def waiter(fence: str, wait: float) -> subprocess.Popen[bytes]:
            options = ["--host", "near", "--fence-command", fence, "--wait", wait]
            words = command("run", *options, region, "job", "--", "printenv", "FABLOCK_DIRTY")
            return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

        waiters = {fence: waiter(fence, 4) for fence in ("", "false")}
        time.sleep(0.5)
        handles = [os.pidfd_open(pid) for pid in stop_run(run.pid, keeper)]
        for fence, process in waiters.items():
            drill.expect(f"a grant with the fence command '{fence}'", process.communicate()[0].decode(), "")
        for handle in handles:
            signal.pidfd_send_signal(handle, signal.SIGKILL)
            os.close(handle)
        drill.expect("a dirty grant once the host is off", int(waiter("true", PATIENCE).communicate()[0]), 1)
