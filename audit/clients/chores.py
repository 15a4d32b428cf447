"""Clients that do one thing and exit."""

import json
import re
from contextlib import suppress
from pathlib import Path

import fablock

from audit.clients.peer import Grant, Peer, status
from audit.workload import (
    ACCOUNTS,
    COLUMN_BYTES,
    COLUMNS,
    IDLE,
    KEPT,
    LEDGERS,
    PATIENCE,
    SPARE_DOMAINS,
    run_command,
)


def prepare(peer: Peer) -> None:
    """What the load does not need of the table is filled with idle domains."""
    idle = [f"{IDLE}{index}" for index in range(status(peer.region)["max_domains"] - SPARE_DOMAINS)]
    for name in LEDGERS + KEPT + ACCOUNTS + idle:
        peer.table.domain(name, 4096)
    for name in COLUMNS:
        peer.table.domain(name, COLUMN_BYTES)
        described = run_command("describe", "--json", peer.region, name, check=True)
        peer.recorder.note("placed", domain=name, stripe=json.loads(described.stdout)["stripe"])
    with peer.table.domain("sprint", 4096).lock() as guard:
        guard.write(0, bytes(8))


def insist(peer: Peer, name: str, timeout: float | None) -> Grant:
    while True:
        with suppress(fablock.errors.Revoked):
            return peer.insist(peer.table.find(name), timeout)


def last_tokens(folder: Path) -> list[tuple[str, str]]:
    """Some rows that other peers tried to append at the end of their records, with their tokens."""
    found = []
    for path in folder.glob("*.jsonl"):
        text = path.read_text()[-20_000:]
        rows = dict(re.findall(r'"n":(\d+),"op":"append",(?:"queued":true,)?"row":"([^"]+)"', text))
        ends = re.findall(r'"n":(\d+),"outcome":"(?:committed|unknown)".*"token":"([^"]+)"', text)
        found += [(rows[number], token) for number, token in ends[-2:] if number in rows]
    return found


def finish(peer: Peer, folder: Path) -> None:
    """Once the load has stopped: locks and reads everything, and has the region checked."""
    for word, token in last_tokens(folder):
        peer.settle(word, token)
    with peer.recorder.call("finish") as outputs:
        for name in LEDGERS + KEPT:
            grant = insist(peer, name, PATIENCE)
            peer.work(grant)
            peer.unlock(grant)
        for name in COLUMNS:
            while not peer.read_all_rows(name, grant := insist(peer, name, PATIENCE)):
                peer.unlock(grant)
            peer.unlock(grant)
        outputs["faults"] = json.loads(run_command("check", "--json", peer.region).stdout)["faults"]
