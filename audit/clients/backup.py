"""Backs a region up while it is in use, restores the copy, and records what is in it."""

import json
import tempfile
from array import array
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import fablock

from audit.clients.peer import Peer, describe_rows
from audit.record import Fields
from audit.workload import ACCOUNTS, BLOCK_OFFSET, BLOCK_WORDS, COLUMNS, LEDGERS, PATIENCE, run_command

ACCOUNT_OFFSETS = range(0, 1600, 200)
ABOVE = 1 << 32  # A restore needs this on another machine than the region's.


def dataset_runs(copy: Path) -> list[list[object]]:
    number, _ = fablock.DatasetReader(copy, "dataset").bounds()
    lines = run_command("cat", "--json", copy, "dataset", check=True).stdout.splitlines()
    runs = []
    for word, rows in groupby(map(json.loads, lines), key=itemgetter("word")):
        parts = [row["part"] for row in rows]
        runs.append([number, word, parts[0], len(parts)])
        number += len(parts)
    return runs


def contents(copy: Path, host: str) -> Fields:
    found: Fields = {"ledgers": {}, "columns": {}, "accounts": [], "grants": []}
    with fablock.Table(copy, host=host, lease=PATIENCE) as table:
        for name in LEDGERS + COLUMNS + ACCOUNTS:
            with table.lock(name, PATIENCE) as guard:
                found["grants"].append([guard.epoch, guard.dirty])
                if name in LEDGERS:
                    found["ledgers"][name] = list(array("Q", guard.read(BLOCK_OFFSET, BLOCK_WORDS * 8)))
                elif name in COLUMNS:
                    found["columns"][name] = describe_rows(guard.rows())
                else:
                    found["accounts"] += [guard.read(offset, 8).hex() for offset in ACCOUNT_OFFSETS]
    return {**found, "runs": dataset_runs(copy)}


def back_up(peer: Peer, folder: Path) -> None:
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        copy = Path(scratch, "copy")
        with peer.call("backup") as backup:
            backup["held"] = peer.table.back_up(copy, PATIENCE / 6)
        if backup["result"] != "ok":
            return peer.recorder.note("leftovers", files=[path.name for path in Path(scratch).iterdir()])
        with peer.call("copy", backup=backup["n"]) as outputs:
            restored = run_command("restore", "--json", "--above", ABOVE, copy, check=True)
            outputs.update(contents(copy, peer.host), losses=json.loads(restored.stdout)["losses"])
            outputs["faults"] = json.loads(run_command("check", "--json", copy).stdout)["faults"]
