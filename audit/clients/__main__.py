"""Runs one client in one role."""

import argparse
import sys
from collections.abc import Callable
from pathlib import Path

import fablock

from audit.clients import chores, holder, idle, reclaim
from audit.clients.command import CommandUser
from audit.clients.load import python_load
from audit.clients.peer import Peer
from audit.clients.snapshot import LocalServer
from audit.record import Recorder, error_name
from audit.workload import CANNOT_JOIN


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role")
    parser.add_argument("region")
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--host", required=True)
    parser.add_argument("--snapshot", nargs=3, metavar=("PID", "FILE", "SECONDS"))
    given = parser.parse_args()

    recorder = Recorder(given.record, given.role, given.host)
    recorder.note_stalls()
    if given.role == "command":
        CommandUser(given.region, given.host, recorder).work()
        return 0
    if seatless := {"sweep": reclaim.sweep, "idle": idle.reclaim_among_idlers}.get(given.role):
        seatless(given.region, given.host, recorder, given.record.parent)
        return 0
    if given.role == "snapshot":
        pid, file, delay = given.snapshot
        server = LocalServer(int(pid), Path(file))
        reclaim.snapshot(given.region, given.host, recorder, given.record.parent, server, float(delay))
        return 0
    roles: dict[str, Callable[[Peer], None]] = {
        "python": python_load,
        "prepare": chores.prepare,
        "stand-by": holder.stand_by,
        "sit": holder.sit,
        "hoard": holder.hoard,
        "reclaim": lambda peer: reclaim.reclaim(peer, given.record.parent),
        "finish": lambda peer: chores.finish(peer, given.record.parent),
    }
    try:
        roles[given.role](Peer(given.region, given.host, recorder))
    except fablock.Error as error:  # Only joining and opening raise.
        recorder.note("join", result=error_name(error), said=str(error))
        return CANNOT_JOIN
    return 0


sys.exit(main())
