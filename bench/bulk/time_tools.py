"""Times a backup, `check` and a restore of a large region, each beside a plain copy of the same bytes.

It needs build/bin on PATH and build/python on PYTHONPATH. See docs/capacity.md.
"""

import argparse
import json
import multiprocessing
import os
import random
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from multiprocessing.connection import Connection
from pathlib import Path

import fablock

PROCESSES = multiprocessing.get_context("spawn")
WRITERS = 4
SUBMITTED_ROWS_A_SECOND = 16_000
SMALL_ROW = b"r" * 64


def fill(region: str, names: list[str], column_bytes: int, row_bytes: int) -> None:
    row = random.randbytes(row_bytes)
    with fablock.Table(region) as table:
        for name in names:
            with table.column(name, size=3 * column_bytes + (64 << 20)).domain.lock() as guard:
                for _ in range(column_bytes // row_bytes):
                    guard.append(row)


def write(region: str, columns: int, way: str, pipe: Connection) -> None:
    """Answers each message with the longest wait since the one before."""
    with fablock.Table(region) as table:
        names = [f"c{number}" for number in range(columns)]
        table.domains(names)
        busy = [table.column(name) for name in names]
        longest = 0.0
        while True:
            began = time.monotonic()
            if way == "submit":
                for column in random.choices(busy, k=SUBMITTED_ROWS_A_SECOND // WRITERS // 100):
                    column.submit(SMALL_ROW)
                table.flush()
            else:
                with random.choice(busy).domain.lock() as guard:
                    guard.append(SMALL_ROW)
            waited = time.monotonic() - began
            longest = max(longest, waited)
            if pipe.poll(max(0, 0.01 - waited) if way == "submit" else 0):
                pipe.send((pipe.recv(), longest))
                longest = 0


@contextmanager
def writers(region: str, columns: int, way: str) -> Iterator[None]:
    with ExitStack() as stack:
        pipes = []
        for _ in range(WRITERS):
            ours, theirs = PROCESSES.Pipe()
            process = PROCESSES.Process(target=write, args=(region, columns, way, theirs))
            process.start()
            theirs.close()
            stack.callback(process.join)
            stack.callback(process.terminate)
            pipes.append(ours)

        def longest_ms() -> float:
            for pipe in pipes:
                pipe.send(None)
            return float(max(pipe.recv()[1] for pipe in pipes) * 1000)

        longest_ms()
        for _ in range(2):
            time.sleep(1.5)
            before = longest_ms()
        yield
        print(f"  the longest {way} took {before:.0f} ms before it, and {longest_ms():.0f} ms during it")


class Bench:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.options, self.stack = options, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.folder)))
        os.environ["XDG_STATE_HOME"] = str(self.folder / "state")
        self.files = [self.folder / name / "pool" for name in "abc"]
        self.copy = self.folder / "copy" / "pool"
        for file in *self.files, self.copy:
            file.parent.mkdir()
        self.region = str(self.files[0])
        self.servers: dict[int, subprocess.Popen[bytes]] = {}
        subprocess.run(["fablock", "init", self.region, "--size", "2T", "--domains", "8192",
                        "--dead-after-ms", "2000",
                        *(["--mirrors", "3"] if options.mirrors else ["--fabric", options.fabric])],
                       check=True, capture_output=True)
        if options.mirrors:
            self.region = "tcp://" + "+".join(f"127.0.0.1:{self.keep_port()}" for _ in self.files)
            for number in range(len(self.files)):
                self.serve(number)
            self.await_mirrors()
        names = [f"c{number}" for number in range(options.columns)]
        each = int(options.gigabytes * 1e9) // options.columns
        with PROCESSES.Pool(8) as pool:
            pool.starmap(fill, [(self.region, names[n::8], each, options.row_bytes) for n in range(8)])
        subprocess.run(["sync", self.files[0]], check=True)

    def keep_port(self) -> int:
        keeper = self.stack.enter_context(socket.socket())
        keeper.bind(("127.0.0.1", 0))
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return int(keeper.getsockname()[1])

    def serve(self, number: int) -> None:
        words = ["serve", str(self.files[number]), f"--mirror={number}", "--cluster", self.region]
        server = subprocess.Popen(["fablock", *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.servers[number] = self.stack.enter_context(server)
        self.stack.callback(server.kill)

    def await_mirrors(self) -> None:
        while True:
            said = subprocess.run(["fablock", "status", "--json", "--sample", "0.01", self.region],
                                  capture_output=True).stdout
            mirrors = json.loads(said or "{}").get("mirrors") or []
            roles = sorted(one["role"] for one in mirrors if not one["note"])
            if roles == ["follower", "follower", "leader"]:
                return
            time.sleep(0.05)

    def time(self, title: str, work: Callable[[], str | None]) -> None:
        for file in filter(Path.exists, [*self.files, self.copy] if self.options.cold else []):
            with file.open("rb") as opened:
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        began = time.monotonic()
        more = work() or ""
        print(f"{title}: {time.monotonic() - began:.2f} s{more}", flush=True)

    def run(self, title: str, *command: str | Path) -> None:
        def work() -> str:
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            _, process.returncode, used = os.wait4(process.pid, 0)
            assert process.returncode == 0, title
            return f", {used.ru_utime + used.ru_stime:.1f} CPU, {used.ru_maxrss >> 10} MiB"
        self.time(title, work)

    def delete_copy(self) -> None:
        shutil.rmtree(self.copy.parent)
        self.copy.parent.mkdir()

    def copy_by_socket(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener, self.copy.open("wb") as copy:
            with socket.create_connection(listener.getsockname()) as out, self.files[0].open("rb", 0) as file:
                reader = subprocess.Popen(["dd", "bs=1M", "conv=fdatasync", "status=none"],
                                          stdin=self.stack.enter_context(listener.accept()[0]).fileno(),
                                          stdout=copy)
                for begin, end in stretches(file.fileno()):
                    out.sendfile(file, begin, end - begin)
            reader.wait()

    def refill(self) -> str:
        self.serve(2)
        self.await_mirrors()
        peak = Path(f"/proc/{self.servers[2].pid}/status").read_text().split("VmHWM:")[1].split()[0]
        return f", {int(peak) >> 10} MiB"

    def measure(self) -> None:
        if self.options.mirrors:
            self.time("socket copy", self.copy_by_socket)
        else:
            self.run("cp", "cp", "--reflink=never", self.region, self.copy)
            self.run("  and sync", "sync", self.copy)
        self.delete_copy()
        self.run("check", "fablock", "check", self.region)
        self.run("backup", "fablock", "backup", self.region, self.copy)
        self.run("restore of it", "fablock", "restore", "--above", "1000000000", self.copy)
        self.delete_copy()
        for way in self.options.writers:
            with writers(self.region, self.options.busy_columns, way):
                self.run("busy backup", "fablock", "backup", self.region, self.copy)
            self.delete_copy()
        if self.options.mirrors:
            self.servers[2].kill()
            self.servers[2].wait()
            shutil.rmtree(self.files[2].parent)
            self.files[2].parent.mkdir()
            self.time("refill", self.refill)
            self.run("served restore", "fablock", "restore", "--above", "1000000000", self.region)


def stretches(descriptor: int) -> Iterator[tuple[int, int]]:
    end = 0
    while True:
        try:
            begin = os.lseek(descriptor, end, os.SEEK_DATA)
        except OSError:
            return
        end = os.lseek(descriptor, begin, os.SEEK_HOLE)
        yield begin, end


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="where the files go")
    parser.add_argument("--gigabytes", type=float, default=1, help="of rows, before any writer starts")
    parser.add_argument("--columns", type=int, default=16, help="that share them")
    parser.add_argument("--row-bytes", type=int, default=16384)
    parser.add_argument("--fabric", default="shim")
    parser.add_argument("--mirrors", action="store_true", help="go through three mirrors on loopback")
    parser.add_argument("--cold", action="store_true", help="drop the files from the cache before each step")
    parser.add_argument("--writers", nargs="*", choices=["submit", "lock"], default=[],
                        help="back up once more under each of these loads")
    parser.add_argument("--busy-columns", type=int, default=4096)
    with ExitStack() as stack:
        Bench(parser.parse_args(), stack).measure()


if __name__ == "__main__":
    main()
