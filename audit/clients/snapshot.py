"""Shows the state of a region at one instant, however long a look takes, by freezing its server."""

import os
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from audit.clients.peer import status
from audit.faults.server import copy_disk
from audit.record import Fields
from audit.workload import command, state


@dataclass
class LocalServer:
    """A process of this machine that serves every stripe."""

    pid: int
    file: Path

    def snapshot(self) -> tuple[int, Fields]:
        """A time by which the server had stopped, and the status that its file showed then."""
        with tempfile.TemporaryDirectory() as folder:
            copy = Path(folder, "copy")
            os.kill(self.pid, signal.SIGSTOP)
            try:
                while any(state(int(thread)) != "T" for thread in os.listdir(f"/proc/{self.pid}/task")):
                    time.sleep(0.0005)
                stopped = time.monotonic_ns()
                copy_disk(self.file, copy)
            finally:
                os.kill(self.pid, signal.SIGCONT)
            return stopped, status_of_file(copy)


def status_of_file(file: Path) -> Fields:
    words = command("serve", file, "--moved", "--listen", "127.0.0.1:0")
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as server:
        assert server.stdout
        try:
            return status(server.stdout.readline().split()[-1])
        finally:
            server.kill()
