"""One machine's steps in an audit across several. Faults beyond its own peers come from outside."""

import random
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from pathlib import Path

from audit.clients.peer import status
from audit.faults import schedule
from audit.faults.busy import busy_cores
from audit.faults.fleet import Fleet, Member, await_condition
from audit.faults.schedule import World, among, strike
from audit.record import Recorder
from audit.workload import LONGER_LEASE

LONGEST_REST = 3.0  # Between two faults of this machine's peers.


@dataclass
class Machine:
    region: str
    host: str
    folder: Path

    @contextmanager
    def _conducting(self, members: list[Member], tuning: list[str]) -> Iterator[tuple[Recorder, Fleet]]:
        record = self.folder / f"conductor-{self.host}-{time.time_ns()}.jsonl"
        recorder = Recorder(record, "conductor", self.host)
        with Fleet(members, self.folder, recorder, tuning) as fleet:
            yield recorder, fleet

    def prepare(self, hosts: list[str], calm: bool) -> None:
        """Creates the domains, and tells the judge whose records to expect."""
        with self._conducting([], []) as (recorder, fleet):
            plan = {"hosts": hosts, "calm": calm, "dead_after_ms": self._dead_after_ms()}
            recorder.note("scenario", back_end="servers", **plan)
            fleet.chore("prepare", self.region, self.host)

    def load(
        self, roles: list[str], wanted: list[str], seconds: float, tuning: list[str], busy: bool
    ) -> None:
        await_condition(self._is_prepared, "`prepare` to create the domains")
        members = [Member(self.host, role, self.region) for role in roles]
        dead_after_ms = self._dead_after_ms()
        members[0].lease_ms = LONGER_LEASE * dead_after_ms
        faults = among([*schedule.PEER_FAULTS, *schedule.FAULTS_IN_CALLS, schedule.revoke_sender], wanted)
        with (
            self._conducting(members, tuning) as (recorder, fleet),
            recorder.call("load", busy=busy),
            busy_cores() if busy else nullcontext(),
        ):
            end = time.monotonic() + seconds
            world = World(self.region, fleet, recorder, dead_after_ms / 1000, host=self.host)
            while time.monotonic() < end:
                time.sleep(random.uniform(0, LONGEST_REST))
                if faults:
                    strike(world, random.choice(faults))
            fleet.stop()

    def finish(self) -> None:
        with self._conducting([], []) as (_, fleet):
            fleet.finish(self.region, self.host)

    def chore(self, role: str, *options: str) -> None:
        with self._conducting([], []) as (_, fleet):
            fleet.chore(role, self.region, self.host, *options)

    def _is_prepared(self) -> bool:
        return any(domain["name"] == "sprint" for domain in status(self.region, "--all")["domains"])

    def _dead_after_ms(self) -> int:
        report = {}

        def is_served() -> bool:
            report.update(status(self.region))
            return "dead_after_ms" in report

        await_condition(is_served, "the region to be served")
        return int(report["dead_after_ms"])
