"""Runs a whole pipeline on three mirrors, kills each of its parts at random, and checks the totals."""

import argparse
import json
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Optional

import duckdb

import fablock

HERE = Path(__file__).parent
STAGES = {"python": [sys.executable, str(HERE / "stages.py")], "c++": ["pipeline-stages"]}
NUMBER = "int64 not null"
PARTITIONS, SHOPS = 2, 10
KEPT_BYTES = 2**20
MOST_FAILURES = 10


class Supervisor:
    """Keeps programs running, as systemd would."""

    def __init__(self, stack: ExitStack) -> None:
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.failures = 0
        stack.callback(self.stop)

    def start(self, name: str, *command: object) -> None:
        self.running[name] = subprocess.Popen([str(word) for word in command])

    def restart(self, name: str) -> None:
        self.running[name].kill()
        self.running[name].wait()
        self.running[name] = subprocess.Popen(self.running[name].args)

    def wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            for name in [name for name, process in self.running.items() if process.poll() is not None]:
                print(f"{name} has failed by itself", flush=True)
                self.failures += 1
                if self.failures > MOST_FAILURES:
                    sys.exit("the pipeline keeps failing")
                self.restart(name)
            time.sleep(0.002)

    def stop(self) -> None:
        for process in reversed(self.running.values()):
            process.kill()
            process.wait()


class Pipeline:
    def __init__(self, folder: Path, stages: list[str], stack: ExitStack) -> None:
        self.parts = Supervisor(stack)
        self.url = "tcp://" + "+".join(f"127.0.0.1:{reserve_port(stack)}" for _ in range(3))
        shape = "--mirrors 3 --stripes 1 --size 1G --domains 4 --dead-after-ms 1000".split()
        subprocess.run(["fablock", "init", folder / "pool0", *shape], check=True)
        for n in range(3):
            command = ["fablock", "serve", folder / f"pool{n}", "--mirror", n, "--cluster", self.url]
            self.parts.start(f"mirror {n}", *command)
        self.parts.wait_until(lambda: self.leader() is not None)

        table = stack.enter_context(fablock.Table(self.url, lease=60))
        self.sales = table.dataset("sales", dict.fromkeys(["sale", "shop", "cents"], NUMBER), 4 * KEPT_BYTES)
        self.sales.keep(bytes=KEPT_BYTES)
        self.totals = table.dataset("totals", dict.fromkeys(["shop", "sales", "cents"], NUMBER))

        self.sold = 0
        self.partitions = [folder / f"partition{n}" for n in range(PARTITIONS)]
        for n, partition in enumerate(self.partitions):
            partition.touch()
            self.parts.start(f"worker {n}", *stages, "ingest", self.url, partition)
        self.parts.start("the consumer", *stages, "roll-up", self.url)
        self.parts.start("the report", sys.executable, HERE / "report.py", self.url)

    def run(self, rounds: int, sales: int, chance: random.Random) -> str:
        victims = [name for name in self.parts.running if "mirror" not in name] + ["the leading mirror"]
        for victim in chance.sample(victims * rounds, len(victims) * rounds):
            midway = self.sold + chance.randrange(sales)
            self.sell(sales, chance)
            self.parts.wait_until(lambda: self.sales.bounds()[1] > midway)
            self.kill(victim)
        self.parts.wait_until(self.has_caught_up)
        return self.check()

    def leader(self) -> Optional[str]:
        """None unless all three mirrors are in service."""
        command = ["fablock", "status", "--json", "--sample", "0", self.url]
        status = subprocess.run(command, capture_output=True)
        healthy = [each for each in json.loads(status.stdout or "{}").get("mirrors", []) if not each["note"]]
        if sorted(each["role"] for each in healthy) != ["follower", "follower", "leader"]:
            return None
        return next(f"mirror {each['mirror']}" for each in healthy if each["role"] == "leader")

    def sell(self, count: int, chance: random.Random) -> None:
        """It stands in for whatever fills the upstream log."""
        for n, partition in enumerate(self.partitions):
            with partition.open("a") as log:
                for sale in range(self.sold + n, self.sold + count, PARTITIONS):
                    log.write(f"{sale} {chance.randrange(SHOPS)} {chance.randrange(10_000)}\n")
        self.sold += count

    def kill(self, victim: str) -> None:
        while victim == "the leading mirror":
            self.parts.wait_until(lambda: self.leader() is not None)
            victim = self.leader() or victim
        print(f"killing {victim}", flush=True)
        self.parts.restart(victim)

    def has_caught_up(self) -> bool:
        offsets = {name.partition("@")[0]: offset for name, offset in self.sales.sources().items()}
        ingested = offsets == {each.name: each.stat().st_size for each in self.partitions}
        return ingested and self.totals.sources() == {"roll-up": self.sales.bounds()[1]}

    def check(self) -> str:
        database, (first, end) = duckdb.connect(), self.sales.bounds()
        files = [str(partition) for partition in self.partitions]
        database.sql(f"create view log as from read_csv({files}, delim=' ', names=['sale', 'shop', 'cents'])")
        database.register("totals", self.totals.snapshot())
        expected = database.sql("select shop, count(*), sum(cents) from log group by 1 order by 1")
        found = database.sql("select shop, sum(sales), sum(cents) from totals group by 1 order by 1")
        with self.sales.snapshot(hold=60) as sales:
            database.register("sales", sales)
            strays = database.sql("from sales except all from log").fetchall()
        if strays or end != self.sold or found.fetchall() != expected.fetchall():
            sys.exit(f"WRONG: {end} rows for {self.sold} sales, and {len(strays)} strays\n{found}{expected}")
        return f"The totals of all {self.sold} sales are exact. Retention has dropped the first {first}."


def reserve_port(stack: ExitStack) -> int:
    """An idle socket keeps other programs off it while its mirror is down."""
    idle = stack.enter_context(socket.socket())
    idle.bind(("127.0.0.1", 0))
    idle.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return int(idle.getsockname()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stages", choices=STAGES, default="python", help="the workers and the consumer")
    parser.add_argument("--rounds", type=int, default=2, help="how often each part is killed")
    parser.add_argument("--sales", type=int, default=20_000, help="how many there are for each kill")
    parser.add_argument("--seed", type=int, help="fixes the sales, and the order and places of the kills")
    given = parser.parse_args()
    chance = random.Random(given.seed)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the parts are stopped too.
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        verdict = Pipeline(Path(folder), STAGES[given.stages], stack).run(given.rounds, given.sales, chance)
    print(verdict)


if __name__ == "__main__":
    main()
