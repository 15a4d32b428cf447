"""Records: one file for each client process, with a line of JSON before each call and another after it.

Times come from the monotonic clock of the client's machine. No check of safety compares two machines' times.
"""

import gzip
import itertools
import json
import os
import re
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from operator import itemgetter
from pathlib import Path
from typing import Any, TypeVar, cast

from audit.fence import fenced

Fields = dict[str, Any]
T = TypeVar("T")
SECOND = 10**9
NEVER = 2**63


def error_name(error: Exception) -> str:
    """The C++ spelling of a Python error: column_full for ColumnFull."""
    return re.sub(r"(?<!^)([A-Z])", r"_\1", type(error).__name__).lower()


class Recorder:
    """Each line is with the kernel before the client goes on, so SIGKILL can lose only a result."""

    def __init__(self, path: Path, interface: str, host: str) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o644)
        self._name = path.stem
        self._numbers = itertools.count(1)
        machine = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        clock = {"machine": machine, "booted": time.time_ns() - time.monotonic_ns()}
        self._put({"interface": interface, "host": host, "pid": os.getpid(), **clock})

    @contextmanager
    def noting_stalls(self) -> Iterator[None]:
        """Notes when this process was kept from running."""
        ended = threading.Event()

        def watch() -> None:
            before = time.monotonic_ns()
            while not ended.is_set():
                time.sleep(0.005)
                after = time.monotonic_ns()
                if after - before > SECOND // 50:
                    self._put({"stall": [before, after]})
                before = after

        (watcher := threading.Thread(target=watch)).start()
        try:
            yield
        finally:
            ended.set()
            watcher.join()

    @contextmanager
    def call(self, operation: str, **arguments: Any) -> Iterator[Fields]:
        """Gives a dictionary for the call's outputs. The result is "ok" unless the block sets another."""
        number = next(self._numbers)
        self._put({"n": number, "op": operation, "start": time.monotonic_ns(), **arguments})
        outputs: Fields = {"n": number, "result": "ok"}
        yield outputs
        self._put({**outputs, "end": time.monotonic_ns()})

    def note(self, operation: str, **fields: Any) -> None:
        with self.call(operation) as outputs:
            outputs.update(fields)

    def unique_word(self) -> str:
        return f"{self._name}.{next(self._numbers)}"

    def _put(self, event: Fields) -> None:
        os.write(self._file, json.dumps(event, separators=(",", ":")).encode() + b"\n")


@dataclass(eq=False)
class Client:
    name: str
    size: int  # Of its record, in bytes.
    interface: str
    host: str
    pid: int
    machine: str
    booted: int  # The time of day at which its monotonic clock showed 0.
    stalls: list[tuple[int, int]] = field(default_factory=list)
    calls: dict[int, "Call"] = field(default_factory=dict)

    def running_time(self, start: int, end: int) -> int:
        """Between two times, less the time for which the process was not running."""
        return end - start - sum(max(0, min(end, to) - max(start, at)) for at, to in self.stalls)

    def made_calls_between(self, start: int, end: int) -> bool:
        """Whether its record, from the first call to the last, reaches into that time."""
        calls = self.calls.values()
        return bool(calls and next(iter(calls))["start"] <= end and start <= next(reversed(calls))["start"])


class Call(dict[str, Any]):
    """A call's arguments and outputs. One that never returned has the result "lost", and ends at NEVER."""

    __slots__ = ("client", "under")

    def __init__(self, client: Client, arguments: Fields) -> None:
        super().__init__(arguments, result="lost", end=NEVER)
        self.client = client
        self.under: list[Call] = []  # For a grant: the calls on its guard, in order.

    @property
    def ok(self) -> bool:
        return bool(self["result"] == "ok")

    def __str__(self) -> str:
        return f"{self.client.name} {json.dumps(self)[:500]}"


class History:
    """Every record in some folders."""

    def __init__(self, *folders: Path) -> None:
        self.clients: list[Client] = []
        self._by_operation: dict[str, list[Call]] = defaultdict(list)
        for folder in folders:
            for path in sorted(folder.rglob("*.jsonl*")):
                if ".taken-rows." not in path.name:  # A restore leaves such a file.
                    self._load(path)
        for client in self.clients if self.has_servers() else []:
            for number in list(fenced(client.calls, client.interface)):
                client.calls[number]["result"] = "fenced"

    def __len__(self) -> int:
        return sum(len(calls) for calls in self._by_operation.values())

    def calls(self, *operations: str) -> list[Call]:
        return [call for name in operations or list(self._by_operation) for call in self._by_operation[name]]

    def setting(self, name: str, otherwise: T) -> T:
        return next((cast(T, call.get(name, otherwise)) for call in self.calls("scenario")), otherwise)

    def back_end(self) -> str:
        """mapped, direct or servers."""
        return self.setting("back_end", "servers")

    def has_servers(self) -> bool:
        return self.back_end() == "servers"

    def share_a_stripe(self, columns: list[str]) -> bool:
        stripes = {call["domain"]: call["stripe"] for call in self.calls("placed")}
        return stripes.keys() >= set(columns) and len({stripes[name] for name in columns}) == 1

    def has_every_fault(self) -> bool:
        """On separate machines some come from outside the audit, and are not in the record."""
        return not self.setting("hosts", list[str]())

    def grants(self) -> dict[str, list[Call]]:
        """For each domain, the lock calls that succeeded, by epoch."""
        return by_domain(sorted((call for call in self.calls("lock") if call.ok), key=itemgetter("epoch")))

    def _load(self, path: Path) -> None:
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        lines = content.split(b"\n")[:-1]  # SIGKILL can cut the last line short.
        if not lines:
            return
        header, *events = json.loads(b"[" + b",".join(lines) + b"]")
        client = Client(path.name.split(".")[0], len(content), **header)
        self.clients.append(client)
        for event in events:
            if "stall" in event:
                client.stalls.append((event["stall"][0], event["stall"][1]))
            elif "op" not in event:
                client.calls[event["n"]].update(event)
            else:
                call = client.calls[event["n"]] = Call(client, event)
                self._by_operation[event["op"]].append(call)
                if "guard" in event:
                    client.calls[event["guard"]].under.append(call)


def by_domain(calls: list[Call]) -> dict[str, list[Call]]:
    groups: dict[str, list[Call]] = defaultdict(list)
    for call in calls:
        groups[call["domain"]].append(call)
    return groups
