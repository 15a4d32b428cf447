"""`fablock rebalance` and `fablock drain` on real servers, while peers append, submit, lock and read."""

import collections
import itertools
import json
import random
import re
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import fablock
import pytest
from conftest import PATIENCE, eventually

STRIPES = 6
EX_USAGE, EX_UNAVAILABLE, EX_TEMPFAIL = 64, 69, 75


def command(*arguments, status=0):
    done = subprocess.run(["fablock", *map(str, arguments)], capture_output=True, text=True,
                          timeout=4 * PATIENCE)
    assert status is None or done.returncode == status, done.stdout + done.stderr
    return done


class Cluster:
    """Each machine is a process with a folder of its own."""

    def __init__(self, folder):
        self.folder = folder
        self.ports, self.started, self.servers, self.options = [], [], {}, {}
        first = [self.reserve_address() for _ in range(3)]
        self.url = "tcp://" + "+".join(first)
        command("init", self.file(first[0]), "--mirrors", 3, "--stripes", STRIPES, "--peers", 8,
                "--domains", 64, "--size", "1G", "--dead-after-ms", 120_000)
        for mirror, address in enumerate(first):
            self.serve(address, "--mirror", mirror, "--cluster", self.url)

    def reserve_address(self):
        """An idle socket keeps other tests off the port while its server is down."""
        self.ports.append(idle := socket.socket())
        idle.bind(("127.0.0.1", 0))
        idle.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        address = f"127.0.0.1:{idle.getsockname()[1]}"
        self.file(address).parent.mkdir()
        return address

    def file(self, address):
        return self.folder / address.partition(":")[2] / "pool"

    def log(self, address):
        return self.file(address).with_name("log")

    def start(self, *arguments, **options):
        self.started.append(subprocess.Popen(["fablock", *map(str, arguments)], text=True, **options))
        return self.started[-1]

    def serve(self, address, *options):
        """With no options, it starts as it did the last time."""
        options = self.options.setdefault(address, options)
        with open(self.log(address), "a") as log:
            self.servers[address] = self.start("serve", self.file(address), "--threads", 1, *options,
                                               stdout=log, stderr=log)

    def join(self, count):
        added = [self.reserve_address() for _ in range(count)]
        for address in added:
            self.serve(address, "--join", self.url, "--listen", address)
        eventually(lambda: set(added) <= set(re.findall(r"\S+", self.plan(status=None))))
        return added

    def kill(self, address):
        self.servers[address].kill()
        self.servers.pop(address).wait()

    def plan(self, status=0):
        return command("rebalance", "--dry-run", self.url, status=status).stdout

    def drain(self, *machines):
        said = command("drain", self.url, *machines).stdout
        self.url = re.search(r"tcp://\S+", said)[0]
        return said

    def mirrors(self):
        """It waits until every mirror leads or follows, with no remark."""
        found = []

        def settled():
            said = command("status", "--json", self.url, status=None).stdout
            found[:] = json.loads(said or "{}").get("mirrors", [])
            return found and all(it["role"] in ("leader", "follower") and not it["note"] for it in found)

        eventually(settled)
        return found

    def counts(self):
        mirrors = self.mirrors()
        assert len({(it["stripe"], it["address"]) for it in mirrors}) == 3 * STRIPES
        return collections.Counter(it["address"] for it in mirrors)

    def close(self):
        for process in self.started:
            with process:
                process.kill()
        for idle in self.ports:
            idle.close()
        for file in self.folder.glob("*/pool"):
            file.unlink()


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    (secret := tmp_path / "secret").touch(0o600)
    secret.write_text("a secret of more than sixteen bytes")
    monkeypatch.setenv("FABLOCK_SECRET_FILE", str(secret))
    made = Cluster(tmp_path)
    try:
        made.mirrors()
        yield made
    finally:
        made.close()


class Load:
    """No call may fail, and at the end every row must be there once, in its writer's order."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.names = [f"column{number}" for number in range(2 * STRIPES)]
        self.written = collections.defaultdict(list)
        self.ending = threading.Event()
        self.tables = [fablock.Table(cluster.url, independent=True) for _ in range(3)]
        for name in self.names:
            self.tables[0].column(name)
        self.pool = ThreadPoolExecutor(5)
        self.workers = [self.pool.submit(self.write, self.tables[0], "append"),
                        self.pool.submit(self.write, self.tables[0], "submit"),
                        *(self.pool.submit(self.count, table) for table in self.tables[1:]),
                        self.pool.submit(self.read, self.tables[0])]

    def turns(self):
        return itertools.takewhile(lambda _: not self.ending.wait(0.02), itertools.count())

    def write(self, table, way):
        columns = [table.column(name) for name in self.names]
        for turn in self.turns():
            parts = range(1 if way == "append" else 10)
            rows = [f"{way} {turn} {part} ".encode().ljust(200, b".") for part in parts]
            column = columns[turn % len(columns)]
            column.append(rows[0]) if way == "append" else column.submit_many(rows).wait()
            self.written[self.names[turn % len(columns)], way] += rows

    def count(self, table):
        """Two owners at once would write a number twice."""
        for _ in self.turns():
            with table.lock("counter") as guard:
                assert not guard.dirty
                row = b"%d" % len(guard.rows())
                guard.append(row)
            self.written["counter", ""].append(row)

    def read(self, table):
        for turn in self.turns():
            name = self.names[turn % len(self.names)]
            least = len(self.written[name, "append"]) + len(self.written[name, "submit"])
            assert len(table.column(name).read()) >= least
            time.sleep(0.1)

    def goes_on(self):
        """Until every column has new rows."""
        before = {name: len(self.written[name, "submit"]) for name in self.names}
        eventually(lambda: any(worker.done() for worker in self.workers)
                   or all(len(self.written[name, "submit"]) > count for name, count in before.items()))

    def __enter__(self):
        self.goes_on()
        return self

    def __exit__(self, failure, *_):
        if failure is None:
            self.goes_on()
        self.ending.set()
        for worker in self.workers:
            worker.result(PATIENCE)
        for table in self.tables:
            table.close()
        if failure is None:
            self.audit()

    def audit(self):
        with fablock.Table(self.cluster.url, independent=True) as table:
            for name in self.names:
                rows = [bytes(row) for row in table.column(name).read()]
                rows.sort(key=lambda row: row[0])
                assert rows == self.written[name, "append"] + self.written[name, "submit"]
            counted = [int(bytes(row)) for row in table.column("counter").read()]
            assert counted == list(range(len(self.written["counter", ""]))) and counted
        command("check", self.cluster.url)


def test_three_machines_become_six_and_then_all_three_go(cluster):
    first = list(cluster.servers)
    with Load(cluster) as load:
        added = cluster.join(3)
        assert "The plan has 9 moves" in cluster.plan()
        assert cluster.counts() == dict.fromkeys(first, STRIPES)
        backup = cluster.start("backup", cluster.url, cluster.folder / "backup")
        assert "[9/9]" in command("rebalance", cluster.url).stdout
        assert backup.wait(PATIENCE) == 0
        assert cluster.counts() == dict.fromkeys(first + added, 3)
        assert "The plan has 0 moves" in cluster.plan()
        load.goes_on()

        cluster.drain(first[0])
        cluster.kill(first[0])
        assert sorted(cluster.counts().values()) == [3, 3, 4, 4, 4]
        assert first[0] not in cluster.plan()
        load.goes_on()

        cluster.kill(first[1])
        assert "its mirrors are filled from the others" in cluster.drain(first[1])
        cluster.drain(first[2])
        cluster.kill(first[2])
        assert cluster.counts() == dict.fromkeys(added, STRIPES)

    # Their command lines name only machines that are gone, and those come back with theirs too.
    for address in added:
        cluster.kill(address)
    for address in added + first:
        cluster.serve(address)
    assert cluster.counts() == dict.fromkeys(added, STRIPES)
    load.audit()
    command("restore", "--above", 10**9, cluster.url)
    load.audit()


def test_it_finishes_whatever_is_killed_meanwhile(cluster):
    chance = random.Random(1)
    with Load(cluster):
        machines = list(cluster.servers) + cluster.join(3)
        for turn in range(6):
            tools = [cluster.start("rebalance", cluster.url, stdout=subprocess.PIPE)
                     for _ in range(1 + turn % 2)]
            tools[0].stdout.readline()
            time.sleep(chance.uniform(0, 0.6))
            cluster.kill(machines[turn])
            for tool in tools:
                tool.kill()
            cluster.serve(machines[turn])
            eventually(lambda: cluster.plan(status=None))
        both = [cluster.start("rebalance", cluster.url, stdout=subprocess.DEVNULL) for _ in range(2)]
        assert [tool.wait(4 * PATIENCE) for tool in both] == [0, 0]
        assert cluster.counts() == dict.fromkeys(machines, 3)


def test_what_cannot_be_done_is_refused_and_changes_nothing(cluster):
    first = list(cluster.servers)
    assert "2 would remain" in command("drain", cluster.url, first[0], status=EX_USAGE).stderr
    assert first[0] in command("drain", cluster.url, "elsewhere:1", status=EX_USAGE).stderr
    assert "tcp://" in command("rebalance", cluster.file(first[0]), status=EX_USAGE).stderr

    [added] = cluster.join(1)
    assert "The plan has 6 moves" in command("drain", "--dry-run", cluster.url, first[0]).stdout
    cluster.kill(added)
    refusal = command("rebalance", cluster.url, status=EX_UNAVAILABLE).stderr
    assert f"fablock drain {cluster.url} {added}" in refusal
    refusal = command("drain", cluster.url, first[0], status=EX_UNAVAILABLE).stderr
    assert f"once these are back: {added}" in refusal
    assert "2 would remain" in command("drain", cluster.url, *first[:2], status=EX_USAGE).stderr
    for _ in range(2):
        assert "The plan has 0 moves" in cluster.drain(added)
    assert cluster.counts() == dict.fromkeys(first, STRIPES)


@pytest.mark.parametrize("is_down", [False, True])
def test_a_drained_machine_says_so_at_each_start_and_joins_again_as_it_advises(cluster, is_down):
    def advice():
        return cluster.log(added).read_text().count(f"remove {cluster.file(added)}, and start it with --join")

    [added] = cluster.join(1)
    command("rebalance", cluster.url)
    assert advice() == 0
    if is_down:
        cluster.kill(added)
    cluster.drain(added)
    if is_down:
        cluster.serve(added)
    eventually(lambda: advice() == 1)
    cluster.kill(added)
    cluster.serve(added)
    eventually(lambda: advice() == 2)
    assert added not in cluster.plan()

    cluster.kill(added)
    cluster.file(added).unlink()
    cluster.serve(added)
    eventually(lambda: added in cluster.plan(status=None))
    command("rebalance", cluster.url)
    assert cluster.counts()[added] >= 4 and advice() == 2


def test_nothing_moves_beside_a_dead_mirror_until_that_is_back(cluster):
    first = list(cluster.servers)
    cluster.join(2)
    cluster.kill(first[1])
    refusal = command("drain", "--give-up-after", 1, cluster.url, first[0], status=EX_TEMPFAIL).stderr
    assert "it can be run again" in refusal and first[1] in refusal
    cluster.serve(first[1])
    assert cluster.counts() == dict.fromkeys(first, STRIPES)
    cluster.drain(first[0])
    assert sorted(cluster.counts().values()) == [4, 4, 5, 5]
