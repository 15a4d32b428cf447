"""A region past the sizes at which the tools begin to work in batches, and the truth about it."""
import json
import pathlib
import subprocess
from collections import defaultdict

from harness import FABLOCK, fablock, url_said_by

CROWD = pathlib.Path(FABLOCK).with_name("cli_crowd")
SEATS, DOMAINS = 64, 4400
PEERS = 56  # The other seats are for the commands.
COLUMNS = 4100  # The largest batch of domains has 4,096.
DATASETS = 12


class LargeRegion:
    """It notes each command and option that is run through it."""

    def __init__(self, regions, served):
        self.tried = defaultdict(set)
        options = "--fabric", "shim", "--profile", "free", "--stripes", 2
        self.region = regions(peers=SEATS, domains=DOMAINS, size="8G", options=options)
        self.note("init", ("--peers", "--domains", "--size", "--dead-after-ms", *options), None)
        self.folder = pathlib.Path(self.region.path).parent
        self.served = served
        if served:
            self.region.name = self.serve(self.region.path, "--memory", "--no-steward",
                                          "--metrics", "127.0.0.1:0")
        self.rows = {f"c{each}": [f"c{each}/{row}" for row in range(1 + each % 7)] for each in range(COLUMNS)}
        self.datasets = {f"d{each}": 1 + each for each in range(DATASETS)}
        self.holders = {f"h{peer}.{each}": f"host{peer}" for peer in range(PEERS) for each in range(2)}
        self.firsts = defaultdict(int)
        self.sizes = dict.fromkeys([*self.rows, *self.holders], 1 << 16)
        self.sizes |= dict.fromkeys(self.datasets, 1 << 20)
        self.dirty = set()
        self.start_crowd()

    def start_crowd(self):
        """The kinds of domain are mixed, so that each batch has some of each."""
        making = [f"column {name} {len(rows)}" for name, rows in self.rows.items()]
        for place, (name, rows) in enumerate(self.datasets.items()):
            making.insert(place * COLUMNS // (DATASETS - 1), f"dataset {name} {rows}")
        share = -(-len(making) // PEERS)
        orders = []
        for peer in range(PEERS):
            orders += [f"peer host{peer}", *making[peer * share:][:share]]
            orders += [f"hold {name}" for name, host in self.holders.items() if host == f"host{peer}"]
        self.crowd = subprocess.Popen([CROWD, str(self.region)], stdin=subprocess.PIPE,
                                      stdout=subprocess.PIPE)
        self.region.started.append(self.crowd)
        self.order(orders)

    def order(self, orders):
        self.crowd.stdin.write("\n".join([*orders, "say done\n"]).encode())
        self.crowd.stdin.flush()
        assert self.crowd.stdout.readline() == b"done\n"

    def serve(self, path, *options):
        """Gives the URL."""
        servers = [self.start("serve", "--stripe", stripe, "--listen", "127.0.0.1:0", "--threads", 2,
                              "--max-connections", 8 * SEATS, *options, on=path, stderr=subprocess.STDOUT)
                   for stripe in range(2)]
        return "tcp://" + ",".join(url_said_by(server).removeprefix("tcp://") for server in servers)

    def note(self, command, arguments, on):
        self.tried[command] |= {word for word in arguments if str(word).startswith("-")}
        return command, on or self.region, *arguments

    def run(self, command, *arguments, on=None, **options):
        return fablock(*self.note(command, arguments, on), **options).stdout.decode()

    def report(self, command, *arguments, **options):
        return json.loads(self.run(command, *arguments, "--json", **options))

    def start(self, command, *arguments, on=None, **options):
        return self.region.start(*self.note(command, arguments, on), **options)

    def positions(self, rows):
        """What those rows take, each with its newline. By path each of them fits in one line."""
        return sum(-(-(16 + len(row) + 1) // 8) if self.served else 1 for row in rows)

    def bounds(self):
        spans = {name: self.positions(rows) for name, rows in self.rows.items()} | self.datasets
        return {name: (self.firsts[name], self.firsts[name] + span) for name, span in spans.items()}

    def row_count(self):
        return sum(map(len, self.rows.values())) + sum(self.datasets.values())
