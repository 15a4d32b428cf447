"""`fablock serve --metrics`, its log, and what `top` says of the same waits."""

import json
import os
import pathlib
import re
import signal
import socket
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator

import fablock
import pytest
from conftest import PATIENCE, eventually

CHECKOUT = pathlib.Path(__file__).parents[2]
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Server:
    def __init__(self, path: pathlib.Path, *options: str) -> None:
        self.log = path.with_name(path.name + ".log")
        with self.log.open("w") as errors:
            self.process = subprocess.Popen(["fablock", "serve", path, "--metrics", "127.0.0.1:0", *options],
                                            stdout=subprocess.PIPE, stderr=errors, text=True)

    def await_start(self) -> "Server":
        assert self.process.stdout
        self.url, self.page = (self.process.stdout.readline().split()[-1] for _ in range(2))
        return self

    def scrape(self) -> str:
        with DIRECT.open(self.page, timeout=PATIENCE) as answer:
            assert answer.headers["Content-Type"].startswith("text/plain; version=0.0.4")
            return str(answer.read().decode())

    def total(self, name: str, *labels: str) -> float:
        samples = re.findall(rf"^fablock_{name}\{{(.*)\}} (\S+)$", self.scrape(), re.MULTILINE)
        return sum(float(value) for found, value in samples if all(label in found for label in labels))

    def slower_than(self, name: str, bound: str) -> float:
        """The count is read first, so one that ends between the two reads is not taken for slow."""
        return self.total(f"{name}_count") - self.total(f"{name}_bucket", f'le="{bound}"')


Start = Callable[..., Server]


@pytest.fixture
def start() -> Iterator[Start]:
    servers: list[Server] = []

    def start_one(path: pathlib.Path, *options: str) -> Server:
        servers.append(Server(path, *options))
        return servers[-1]

    yield start_one
    for server in servers:
        server.process.kill()
        server.process.communicate()


@pytest.fixture
def lone(tmp_path: pathlib.Path, start: Start) -> Server:
    fablock.format(str(tmp_path / "pool"), peers=8, domains=64, size=2**28, dead_after=600)
    return start(tmp_path / "pool", "--listen", "127.0.0.1:0").await_start()


def many_columns(table: fablock.Table) -> list[fablock.Column]:
    """Rows for so many go to the steward."""
    return [table.column(f"c{number}") for number in range(16)]


def commit_through_steward(table: fablock.Table, servers: list[Server]) -> None:
    columns = many_columns(table)

    def has_counted() -> bool:
        for column in 3 * columns:
            column.submit(b"row")
        table.flush()
        return sum(server.total("stripe_rows_total") for server in servers) > 0

    eventually(has_counted)


def test_a_lone_server_counts_its_rows_phases_and_disk(lone: Server) -> None:
    with fablock.Table(lone.url) as table:
        commit_through_steward(table, [lone])
    for phase in ("judged", "committed"):
        assert lone.total("commit_seconds_count", f'phase="{phase}"', 'stripe="0"') > 0
    assert lone.total("disk_seconds_count", 'operation="write"') > 0
    assert lone.total("replication_seconds_sum") > 0 and lone.total("stripe_leader") == 1
    lone.process.terminate()
    assert lone.process.wait(PATIENCE) == 0


def test_a_stalled_server_is_named_and_no_column_is(lone: Server) -> None:
    eventually(lambda: lone.total("server_delay_seconds_count") > 0)
    lone.process.send_signal(signal.SIGSTOP)
    eventually(lambda: ") T " in pathlib.Path(f"/proc/{lone.process.pid}/stat").read_text())
    with pytest.raises(OSError):
        DIRECT.open(lone.page, timeout=0.4)
    lone.process.send_signal(signal.SIGCONT)
    eventually(lambda: lone.slower_than("server_delay_seconds", "0.2") > 0)
    eventually(lambda: "stripe 0: slow: this server stood still for" in lone.log.read_text())
    assert lone.total("lock_wait_seconds_count") == 0 and "for the lock" not in lone.log.read_text()


def test_a_client_that_hogs_a_column_is_named(lone: Server) -> None:
    with fablock.Table(lone.url, independent=True) as table, fablock.Table(lone.url) as hog:
        named = re.compile(rf"rows waited \S+ for the lock of 'c3', which seat {hog.identity.seat} "
                           rf"holds for long \(\S+ pid {os.getpid()}\)")
        columns = many_columns(table)
        seen: set[str] = set()

        def is_named_everywhere() -> bool:
            commit_through_steward(table, [lone])
            with hog.lock("c3"):
                top = subprocess.Popen(["fablock", "top", "-n", "1", "--json", lone.url],
                                       stdout=subprocess.PIPE)
                while top.poll() is None:
                    for column in columns:
                        column.submit(b"row")
                    if lone.total("column_lock_wait_seconds", 'domain="c3"') > 0:
                        seen.add("metrics")
            report = json.loads(top.communicate()[0])
            if [column["name"] for column in report["slowest_columns"]][:1] == ["c3"]:
                seen.add("column")
            if [stripe["stripe"] for stripe in report["slowest_stripes"]] == [0]:
                seen.add("stripe")
            return len(seen) == 3 and bool(named.search(lone.log.read_text()))

        eventually(is_named_everywhere)
        eventually(lambda: lone.total("lock_wait_seconds_count") > 0)


def free_port(held: list[socket.socket]) -> int:
    """A socket that is bound and does not listen keeps its port for a server."""
    held.append(socket.socket())
    held[-1].bind(("127.0.0.1", 0))
    held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return int(held[-1].getsockname()[1])


def test_mirrors_have_all_that_the_rules_and_dashboard_use(tmp_path: pathlib.Path, start: Start) -> None:
    held: list[socket.socket] = []
    url = "tcp://" + "+".join(f"127.0.0.1:{free_port(held)}" for _ in range(3))
    subprocess.run(["fablock", "init", tmp_path / "0", "--mirrors", "3", "--size", "256M", "--peers", "8",
                    "--domains", "64", "--stripes", "1", "--dead-after-ms", "600000"], check=True)
    mirrors = [start(tmp_path / str(number), "--mirror", str(number), "--cluster", url)
               for number in range(3)]
    for mirror in mirrors:
        mirror.await_start()
    with fablock.Table(url) as table:
        commit_through_steward(table, mirrors)
        of_region = subprocess.check_output(["fablock", "metrics", url], text=True)
    eventually(lambda: sum(mirror.total("stripe_leader") for mirror in mirrors) == 1)
    assert sum(mirror.total("replication_seconds_count") for mirror in mirrors) > 0
    page = mirrors[0].scrape()
    assert f'fablock_mirror_slowness_ratio{{region="{url}",stripe="0"}}' in page

    existing = set(re.findall(r"^(?:# TYPE )?(fablock_\w+)", page + of_region, re.MULTILINE))
    json.loads((CHECKOUT / "packaging/fablock-dashboard.json").read_text())
    for name in ("packaging/fablock-alerts.yml", "packaging/fablock-dashboard.json", "docs/monitoring.md"):
        used = set(re.findall(r"\bfablock_\w+", (CHECKOUT / name).read_text()))
        assert len(used) > 5 and used <= existing, name
    assert set(re.findall(r"^# TYPE (\w+)", page, re.MULTILINE)) <= used
    for port in held:
        port.close()


def test_other_requests_are_refused_and_idle_connections_keep_nobody_out(lone: Server) -> None:
    for url, method, status in ((lone.page + "/other", "GET", 404), (lone.page, "DELETE", 405)):
        with pytest.raises(urllib.error.HTTPError) as refusal:
            DIRECT.open(urllib.request.Request(url, method=method), timeout=PATIENCE)
        assert refusal.value.code == status
        refusal.value.close()
    address = ("127.0.0.1", int(lone.page.split(":")[2].split("/")[0]))
    with socket.create_connection(address, PATIENCE) as garbled:
        garbled.sendall(b"no request\r\n\r\n")
        assert garbled.recv(100).startswith(b"HTTP/1.1 400")
    idle = [socket.create_connection(address, PATIENCE) for _ in range(50)]
    assert lone.total("stripe_leader") == 1
    for connection in idle:
        connection.close()


def test_a_bad_address_is_named_before_the_file_is_served(tmp_path: pathlib.Path) -> None:
    path = str(tmp_path / "pool")
    fablock.format(path, peers=8, domains=64, size=2**28)
    with socket.create_server(("127.0.0.1", 0)) as taken:
        for address in ("9411", "127.0.0.1:99999", f"127.0.0.1:{taken.getsockname()[1]}"):
            done = subprocess.run(["fablock", "serve", path, "--listen", "127.0.0.1:0", "--metrics", address],
                                  capture_output=True, text=True, timeout=PATIENCE)
            assert done.returncode != 0 and address in done.stderr
    fablock.Table(path).close()
