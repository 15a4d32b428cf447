"""The client processes of one machine. Any that ends is started again."""

import os
import shlex
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import cast

from audit.record import Recorder
from audit.workload import PATIENCE, START_AGAIN, STEADY_HOST, client_command


def await_condition(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE:.0f} s for {what}")
        time.sleep(0.01)


def record_of(client: subprocess.Popen[bytes]) -> Path:
    words = cast(list[str], client.args)
    return Path(words[words.index("--record") + 1])


@dataclass
class Member:
    host: str
    role: str
    region: str
    lease_ms: int = 0  # For a C++ client, if it is not the region's.
    process: subprocess.Popen[bytes] | None = None
    sent: int = 0  # The signal with which the audit has ended it, if any.

    def has_joined(self) -> bool:
        if not ((process := self.process) and record_of(process).exists()):
            return False
        with record_of(process).open("rb") as record:
            return b'"joined"' in record.read(1 << 16)


class Fleet:
    def __init__(self, members: list[Member], folder: Path, recorder: Recorder, tuning: list[str]) -> None:
        """`tuning` has further options for the C++ clients."""
        self.members, self._folder, self._recorder, self._tuning = members, folder, recorder, tuning
        self._log = (folder / "clients.log").open("ab")
        self._mutex = threading.RLock()
        self._restarting = True
        self._closed = threading.Event()
        self._supervisor = threading.Thread(target=self._supervise)

        # A fence command leaves a request, which is taken away once the host's processes are gone.
        self._fences = folder / "fences"
        self._fences.mkdir(exist_ok=True)
        request = f'{shlex.quote(str(self._fences))}/"$FABLOCK_FENCE_HOST.$$"'
        self._environment = os.environ | {
            "FABLOCK_FENCE_COMMAND": (
                f'test "$FABLOCK_FENCE_HOST" != {STEADY_HOST} && : > {request} && '
                f"for _ in $(seq 500); do test -e {request} || exit 0; sleep 0.01; done; exit 1"
            )
        }

    def __enter__(self) -> "Fleet":
        self._supervisor.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()
        self._supervisor.join()
        self.kill(self.members)
        self._log.close()

    def of_host(self, host: str) -> list[Member]:
        return [member for member in self.members if member.host == host]

    def send(self, members: list[Member], number: signal.Signals) -> None:
        with self._mutex:
            for member in members:
                if member.process:  # It has not been reaped, so the group is still its own.
                    os.killpg(member.process.pid, number)

    def signal_only(self, member: Member, number: signal.Signals) -> int:
        """Spares its children, and a client that is too new to have a handler. Gives its process id, or 0."""
        with self._mutex:
            if not (member.process and member.has_joined()):
                return 0
            os.kill(member.process.pid, number)
            return member.process.pid

    def kill(self, members: list[Member]) -> None:
        with self._mutex:
            self.send(members, signal.SIGKILL)  # All at once, before waiting for any.
            for member in members:
                member.sent = signal.SIGKILL
                self._reap(member)

    def await_joined(self, members: list[Member]) -> None:
        for member in members:
            await_condition(member.has_joined, f"the {member.role} client of {member.host} to join")

    @contextmanager
    def no_restarts(self) -> Iterator[None]:
        with self._mutex:
            self._restarting = False
        yield
        self._restarting = True

    def chore(self, role: str, region: str, host: str = STEADY_HOST, *options: str) -> None:
        """Runs a client to its end. On a direct region one that stalls is killed, and so begins again."""
        for _ in range(10):
            words = [*client_command(role, region, host, self._folder), *options]
            chore = subprocess.Popen(words, stderr=self._log, env=self._environment, start_new_session=True)
            try:
                await_condition(lambda: self._has_ended(chore), f"the {role} client")
            finally:
                os.killpg(chore.pid, signal.SIGKILL)
            if self._note_exit(chore, role, host) not in (-signal.SIGKILL, START_AGAIN):
                break
        if chore.returncode != 0:
            raise RuntimeError(f"the {role} client ended with status {chore.returncode}")

    def finish(self, region: str, host: str = STEADY_HOST) -> None:
        """Puts all that is left in the region on record."""
        self.chore("c++", region, host, "--threads", "0")
        self.chore("finish", region, host)

    def stop(self) -> None:
        """Has every client lock once more and exit."""
        self.await_joined(self.members)
        with self.no_restarts():
            with self._mutex:
                for member in self.members:
                    if member.process:
                        member.sent = signal.SIGTERM
                        os.kill(member.process.pid, signal.SIGTERM)
            await_condition(lambda: not any(m.process for m in self.members), "the clients to stop")
            self.members = []

    @staticmethod
    def _has_ended(process: subprocess.Popen[bytes]) -> bool:
        return os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None

    def _reap(self, member: Member) -> None:
        if member.process:
            os.killpg(member.process.pid, signal.SIGKILL)  # A child of its may have been left stopped.
            self._note_exit(member.process, member.role, member.host, member.sent)
            member.process = None

    def _note_exit(self, process: subprocess.Popen[bytes], role: str, host: str, sent: int = 0) -> int:
        ending = {"pid": process.pid, "sent": sent, "status": process.wait()}
        record = record_of(process)
        size = record.stat().st_size if record.exists() else 0
        self._recorder.note("exit", role=role, host=host, record=record.stem, size=size, **ending)
        return process.returncode

    def _start(self, member: Member) -> None:
        words = client_command(member.role, member.region, member.host, self._folder)
        if member.role == "c++":
            words += [*self._tuning, "--lease-ms", str(member.lease_ms)]
        member.sent = 0
        member.process = subprocess.Popen(
            words, stderr=self._log, env=self._environment, start_new_session=True
        )

    def _supervise(self) -> None:
        while not self._closed.wait(0.02):
            with self._mutex:
                for request in self._fences.iterdir():
                    with self._recorder.call("fault", kind="fence_host"):
                        self.kill(self.of_host(request.stem))
                    request.unlink()
                for member in self.members:
                    if member.process and self._has_ended(member.process):
                        self._reap(member)
                    elif not member.process and self._restarting:
                        self._start(member)
