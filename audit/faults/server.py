"""One word server, with a disk of its own."""

import os
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

from audit.workload import command, run_command

SMALL_MIB = 48
ROOMY_MIB = 2048  # From here on, the mailboxes of 32 seats have their full size.


def url(ports: list[int]) -> str:
    return "tcp://" + ",".join(f"127.0.0.1:{port}" for port in ports)


def copy_disk(source: Path, target: Path) -> None:
    subprocess.run(["cp", "--sparse=always", source, target], check=True)


def format_region(
    path: Path | str, dead_after_ms: int, *options: object, domains: int = 64, mib: int = SMALL_MIB
) -> None:
    sizes = ["--peers", 32, "--domains", domains, "--size", f"{mib + domains // 64}M"]
    run_command("init", path, *sizes, "--dead-after-ms", dead_after_ms, *options, check=True)


class Server:
    def __init__(self, disk: Path, *options: object) -> None:
        self.disk, self.options = disk, options
        self._process: subprocess.Popen[bytes] | None = None
        # Bound but never listening, this keeps the port from other programs while the server is down.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self.port = int(self._reservation.getsockname()[1])

    def __enter__(self) -> "Server":
        if not self.start():
            raise RuntimeError(f"no server started on {self.disk}")
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.stop()
        self._reservation.close()

    def start(self, disk: Path | None = None) -> bool:
        """Gives whether it is serving."""
        self.launch(disk)
        assert self._process and self._process.stdout
        return b"tcp://" in self._process.stdout.readline()

    def launch(self, disk: Path | None = None) -> None:
        words = ["serve", disk or self.disk, "--listen", f"127.0.0.1:{self.port}", "--threads", 2]
        with self.disk.with_suffix(".log").open("ab") as log:
            self._process = subprocess.Popen(
                command(*words, *self.options), stdout=subprocess.PIPE, stderr=log
            )

    def pause(self) -> None:
        assert self._process
        self._process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self._process.pid, os.WSTOPPED)

    def send(self, number: signal.Signals) -> None:
        if self._process:
            self._process.send_signal(number)

    def signal_stewards(self, number: signal.Signals) -> None:
        """They are its only children."""
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(FileNotFoundError, ProcessLookupError):
                status = Path(f"/proc/{pid}/status").read_bytes()
                if self._process and f"\nPPid:\t{self._process.pid}\n".encode() in status:
                    os.kill(int(pid), number)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send(number)
        if self._process:
            self._process.communicate()
            self._process = None
