"""The searches and scripted tests that may notice a removal, and how to run one under limits."""

import re
import signal
import subprocess
from dataclasses import dataclass
from functools import cache
from pathlib import Path

SEARCHER = "fablock-search"
MEMORY_BYTES = 2 << 30
TIMED_OUT = 124
# A script that fails like this has lost the step that it aims its fault at, which shows no harm.
MISSED_AIM = re.compile("the fault never struck|the scene was not set")


@dataclass(frozen=True)
class Catch:
    """A judge that fails again, as narrow as is known, and what it said."""

    judge: "Judge"
    finding: str


@dataclass(frozen=True)
class Judge:
    program: str
    arguments: str  # Of a search, or a filter of tests.
    # Several times what it takes. Only a run that has stopped virtual time, or will not end, gets there.
    cpu_seconds: int = 60
    environment: tuple[str, ...] = ()

    def __str__(self) -> str:
        return f"{self.program} {self.arguments}"

    def run(self, binary: Path) -> Catch | None:
        return self.search(binary) if self.program == SEARCHER else self.test(binary)

    def search(self, binary: Path) -> Catch | None:
        status, output = self.run_capped(binary, *self.arguments.split(), "--jobs", "1", "--timeline", "0")
        if status == 0:
            return None
        if status in (-signal.SIGXCPU, TIMED_OUT):
            return Catch(self, "it hung")
        if status < 0:
            return Catch(self, f"it died of {signal.Signals(-status).name}")
        if status > 1:
            raise RuntimeError(f"{self}: {output}")
        first, trial = output.splitlines()[0], output.split()[-1]
        return Catch(self, f"{trial}: {first.partition(' us: ')[2] or first}")

    def test(self, binary: Path) -> Catch | None:
        status, output = self.run_capped(binary, f"--gtest_filter={self.arguments}")
        for run in output.split("[ RUN      ] ")[1:]:
            name, _, said = run.partition("\n")
            if "[       OK ]" not in said and "[  SKIPPED ]" not in said and not MISSED_AIM.search(said):
                finding = " ".join(said.partition("[  FAILED  ]")[0].split())[:300]
                return Catch(Judge(self.program, name), finding or f"it ended with status {status}")
        return None

    def run_capped(self, binary: Path, *arguments: str) -> tuple[int, str]:
        limits = f"--cpu={self.cpu_seconds}:{self.cpu_seconds + 1}", f"--data={MEMORY_BYTES}", "--core=0"
        done = subprocess.run(
            # A deadlock uses no processor time.
            ["timeout", str(10 * self.cpu_seconds), "prlimit", *limits, "env", *self.environment, binary,
             *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
        )
        return done.returncode, done.stdout


@cache
def cases_in(binary: Path) -> set[str]:
    """The names of a GoogleTest program's tests."""
    names = set()
    for line in subprocess.check_output([binary, "--gtest_list_tests"], text=True).splitlines():
        if not line.startswith(" "):
            suite = line.split()[0]
        else:
            names.add(suite + line.split()[0])
    return names


OFFERS = Judge(SEARCHER, "swarm --runs 100 --mix offers", 90)
STEWARDS = Judge("steward_tests", "*", 400)
SUBMISSIONS = Judge("submit_tests", "*")
COLUMNS = Judge("column_tests", "-CatalogueCrash*:RandomTraffic*:SeveralColumns*:Mapped*", 90)
DISCIPLINE = Judge("discipline_tests", "Discipline*")
CATALOGUE_CRASHES = Judge("column_tests", "CatalogueCrash*", 240)
CAPACITY = Judge(SEARCHER, "swarm --runs 60 --mix capacity")
RAW = Judge(SEARCHER, "swarm --runs 60 --mix raw")
TRANSACTIONS = Judge("raw_tests", "*", 120)
CALLS = Judge("leader_tests", "-DeadlinesIgnoredByBegunCalls*:SilentCall*")
SWEEPS = Judge("fault_tests", "*Reclaim.*:Standby*:Spent*:Lease*:Exits*:Restful*:Silence*:Swept*:Ended*")
# What goes first for a removal in each folder.
NEAREST = {
    "catalogue": (DISCIPLINE, COLUMNS, CAPACITY, CATALOGUE_CRASHES),
    "column": (DISCIPLINE, COLUMNS, CAPACITY),
    "fabric": (Judge("incoherent_tests", "*"),),
    "offer": (SUBMISSIONS,),
    "raw": (DISCIPLINE, RAW, TRANSACTIONS),
    "reclaim": (SWEEPS,),
    "steward": (STEWARDS,),
    "submit": (DISCIPLINE, SUBMISSIONS, OFFERS),
    "table": (DISCIPLINE, CALLS, COLUMNS),
}
# The cheapest first, since the first to fail ends the test.
QUICK = (
    Judge(SEARCHER, "swarm --runs 40"),
    Judge("fault_tests", "Chain*:Fairness*:Sight*:NeededStep*"),
    Judge("fault_tests", "Seats.A*:Seats.Have*:Seats.Keep*:Seats.Show*:Seats.That*-Seats.AreKept*"),
    Judge("fault_tests", "Shortcut*"),  # For the steps that only save time.
    Judge(SEARCHER, "cells --runs 300"),
    Judge(SEARCHER, "orders --peers 2 --preemptions 2 --faults 0"),
    Judge(SEARCHER, "orders --peers 2 --preemptions 2 --faults 0 --seed 7"),
    Judge(SEARCHER, "orders --scenario three_queue --preemptions 2 --faults 0"),
    SWEEPS,
    Judge("fault_tests", "Cell*:Counters*:Damage.*:Gate*:Header*:Ownership*:Refusals*:Repairers*"),
    Judge("fault_tests", "Stale*:Paused*:SeatDamage*:*Visiting*"),
    Judge("sim_tests", "LongChain*"),
    Judge("edge_tests", "AnotherThread*:SilentServer.DoesNotKeep*"),
    DISCIPLINE,
    SUBMISSIONS,
    CALLS,
    COLUMNS,
    OFFERS,
    Judge(SEARCHER, "swarm --runs 300 --seed 1000 --calls 400", 120),
)
SLOW = (
    Judge(SEARCHER, "swarm --runs 600", 600),
    CAPACITY,
    RAW,
    TRANSACTIONS,
    Judge(SEARCHER, "swarm --runs 100 --seed 2000 --calls 3000 --mix locks", 90),
    Judge(SEARCHER, "swarm --runs 200 --peers 3 --calls 3000 --mix network", 400),
    Judge(SEARCHER, "steps", 300),
    CATALOGUE_CRASHES,
    Judge("fault_tests", "Stall*:Sweep*:Seats*", 360),
    # The test that is left out needs more than MEMORY_BYTES.
    Judge("fault_tests", "Dash*:Death*:DamageWhile*:DamageThat*-Dash.ByManyThatKeepTrying*", 600),
    Judge("fault_tests", "Repair.*:Repairer.*", 600),
)
DEEP = SLOW + tuple(
    Judge(SEARCHER, arguments, 600)
    for arguments in (
        "orders --scenario two_read --seed 9",
        "steps --seed 6",
        *(f"orders --peers 3 --preemptions 2 --faults 0 --seed {seed}" for seed in (1, 3, 7, 9)),
        *(f"orders --peers 2 --preemptions 3 --faults 0 --seed {seed}" for seed in range(8, 12)),
        "swarm --runs 500 --seed 3000 --peers 3 --calls 3000 --mix network",
        "swarm --runs 2000 --seed 1000 --mix offers",
        "swarm --runs 3000 --seed 10000",
        "steps --seed 3 --second-faults 6",
    )
)


def parse_judge(text: str) -> Judge:
    known = {str(judge): judge for judge in QUICK + DEEP}
    program, _, arguments = text.partition(" ")
    return known.get(text, Judge(program, arguments))
