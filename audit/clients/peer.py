"""The Python module's calls, each with its record."""

import json
import random
import time
from array import array
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import fablock

from audit.record import SECOND, Fields, Recorder, error_name
from audit.workload import BLOCK_OFFSET, BLOCK_WORDS, USUAL_TIMEOUT, run_command


@dataclass
class Grant:
    guard: fablock.Guard
    call: int


def describe_row(position: int, epoch: int, content: bytes) -> list[object]:
    """A row is one word over and over, so any mixture of two rows shows."""
    return [position, epoch, "+".join(sorted(set(content.decode(errors="replace").split()))), len(content)]


def describe_rows(rows: fablock.Rows) -> list[list[object]]:
    return [describe_row(*row) for row in zip(rows.positions(), rows.epochs(), map(bytes, rows))]


def make_row(word: str) -> bytes:
    return " ".join([word] * random.randint(1, 8)).encode() + b"\n"


def status(region: str, *options: str) -> Fields:
    """The report of `fablock status`, or an empty one if a server or a whole stripe is away."""
    report = run_command("status", "--json", "--sample", 0, *options, region)
    shown: Fields = json.loads(report.stdout) if report.returncode == 0 else {}
    return {"domains": [], "peers": [], **shown}


class Peer:
    def __init__(self, region: str, host: str, recorder: Recorder) -> None:
        self.region, self.host, self.recorder = region, host, recorder
        self.table = fablock.Table(region, host=host)
        self.note_life()

    def note_life(self) -> None:
        self.recorder.note("life", identity=self.table.identity)

    @contextmanager
    def call(self, operation: str, **arguments: Any) -> Iterator[Fields]:
        """An error of fablock's ends the block, and becomes the call's result."""
        with self.recorder.call(operation, **arguments) as outputs:
            try:
                yield outputs
            except fablock.Error as error:
                outputs["result"] = error_name(error)

    def find(self, name: str) -> fablock.Domain:
        """A peer that was revoked while it did nothing hears of it here."""
        while True:
            with self.call("open", domain=name):
                return self.table.find(name)

    def lock(self, domain: fablock.Domain, timeout: float | None = USUAL_TIMEOUT) -> Grant | None:
        """With no timeout this is try_lock()."""
        limit = {} if timeout is None else {"timeout": int(timeout * SECOND)}
        grant = None
        with self.call("lock", domain=domain.name, **limit) as outputs:
            guard = domain.try_lock() if timeout is None else domain.lock(timeout)
            outputs.update(epoch=guard.epoch, dirty=guard.dirty)
            grant = Grant(guard, outputs["n"])
        return grant

    def insist(self, domain: fablock.Domain, timeout: float | None) -> Grant:
        while not (grant := self.lock(domain, timeout)):
            time.sleep(0.001)
        return grant

    def read(self, grant: Grant) -> None:
        with self.call("read", guard=grant.call) as outputs:
            outputs["words"] = list(array("Q", grant.guard.read(BLOCK_OFFSET, BLOCK_WORDS * 8)))

    def stamp(self, grant: Grant, turn: int) -> None:
        first = random.randrange(BLOCK_WORDS)
        count, stamp = random.randint(1, BLOCK_WORDS - first), grant.guard.epoch * 4 + turn
        with self.call("write", guard=grant.call, first=first, count=count, stamp=stamp):
            grant.guard.write(BLOCK_OFFSET + first * 8, array("Q", [stamp] * count))

    def peek(self, domain: fablock.Domain) -> None:
        with self.call("peek", domain=domain.name) as outputs:
            seen = domain.peek([(BLOCK_OFFSET, BLOCK_WORDS * 8)], USUAL_TIMEOUT)
            outputs.update(words=list(array("Q", seen[0])), epoch=seen.epoch, dirty=seen.dirty)

    def check(self, grant: Grant) -> Fields:
        with self.call("check", guard=grant.call) as outputs:
            grant.guard.check()
        return outputs

    def work(self, grant: Grant) -> None:
        self.read(grant)
        self.stamp(grant, 1)
        self.stamp(grant, 2)
        self.read(grant)

    def work_and_unlock(self, grants: list[Grant]) -> None:
        """The dead guards go first, since one that is open refuses the writes of a later life's guards.

        The judge would take such a refusal for the death of the later guard.
        """
        for grant in sorted(grants, key=lambda grant: self.check(grant).get("result") != "revoked"):
            self.work(grant)
            self.unlock(grant)

    def unlock(self, grant: Grant, *, clean: bool = True) -> None:
        if clean:
            grant.guard.mark_clean()
        with self.call("unlock", guard=grant.call, dirty=grant.guard.dirty), grant.guard:
            pass

    def unlock_by_exception(self, grant: Grant) -> None:
        grant.guard.mark_clean()
        with self.call("unlock", guard=grant.call, dirty=True) as outputs:
            try:
                with grant.guard:
                    raise KeyboardInterrupt
            except KeyboardInterrupt:
                outputs["result"] = "unseen"

    def append(self, columns: list[fablock.Column]) -> None:
        word = self.recorder.unique_word()
        row, names = make_row(word), [column.domain.name for column in columns]
        rows, submitted = [row] * len(columns), random.random() < 0.5
        more = {"queued": True, "submission": word} if submitted else {}
        with self.call("append", domains=names, row=word, size=len(row), **more) as outputs:
            outputs["outcome"] = "not_committed"
            try:
                if submitted:
                    receipt = fablock.submit_all(columns, rows).wait()
                else:
                    receipt = fablock.append_all(columns, rows, USUAL_TIMEOUT)
                outputs.update(outcome="committed", position=receipt.position, epoch=receipt.epoch)
            except fablock.UnknownOutcome as unknown:
                outputs.update(outcome="unknown", result="unknown", token=unknown.token)
        if "token" in outputs:
            self.settle(word, outputs["token"])

    def settle(self, word: str, token: str) -> None:
        with self.call("settle", row=word) as outputs:
            outputs["outcome"] = "committed" if self.table.settle(token, USUAL_TIMEOUT) else "not_committed"

    def read_all_rows(self, name: str, grant: Grant) -> bool:
        with self.call("rows", domain=name, guard=grant.call) as outputs:
            rows = grant.guard.rows()
            outputs.update(rows=describe_rows(rows), next=rows.next)
        return "rows" in outputs
