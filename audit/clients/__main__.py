"""Runs one client in one role."""

import argparse
import sys
from collections.abc import Callable
from pathlib import Path

import fablock

from audit.clients import backup, chores, holder, idle, reclaim
from audit.clients.command import CommandUser
from audit.clients.holder import Ending
from audit.clients.load import python_load
from audit.clients.peer import Peer
from audit.clients.pulse import take_the_pulse
from audit.clients.snapshot import LocalServer
from audit.record import Recorder, error_name
from audit.wire import Rejected
from audit.workload import START_AGAIN


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role")
    parser.add_argument("region")
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--host", required=True)
    parser.add_argument("--snapshot", nargs=3, metavar=("PID", "FILE", "SECONDS"))
    parser.add_argument("--cut-off", action="store_true")
    return parser.parse_args()


def play(given: argparse.Namespace, recorder: Recorder) -> int:
    folder, ending = given.record.parent, Ending.CUT_OFF if given.cut_off else Ending.OPERATOR
    place = (given.region, given.host, recorder, folder)
    take = reclaim.reclaim_after_cut_off if given.cut_off else reclaim.reclaim
    seated: dict[str, Callable[[Peer], None]] = {
        "python": python_load,
        "pulse": take_the_pulse,
        "prepare": chores.prepare,
        "stand-by": holder.stand_by,
        "sit": holder.sit,
        "hoard": holder.hoard,
        "reclaim": lambda peer: take(peer, folder),
        "backup": lambda peer: backup.back_up(peer, folder),
        "finish": lambda peer: chores.finish(peer, folder),
    }
    match given.role:
        case "command":
            CommandUser(given.region, given.host, recorder).work()
        case "idle":
            idle.reclaim_among_idlers(*place)
        case "hold-kept":
            holder.hold_until_cut_off("sit", given.region, given.host, folder)
        case "hold-idle":
            holder.hold_until_cut_off("hoard", given.region, given.host, folder)
        case "sweep":
            reclaim.sweep(*place, ending)
        case "snapshot":
            pid, file, delay = given.snapshot
            reclaim.snapshot(*place, ending, LocalServer(int(pid), Path(file)), float(delay))
        case role:
            try:
                seated[role](Peer(given.region, given.host, recorder))
            except fablock.Error as error:  # Only joining and opening raise.
                recorder.note("join", result=error_name(error), said=str(error))
                return START_AGAIN
    return 0


def main() -> int:
    given = parse()
    recorder = Recorder(given.record, given.role, given.host)
    try:
        with recorder.noting_stalls():
            return play(given, recorder)
    except holder.Missed:
        return START_AGAIN
    except (Rejected, ConnectionError):
        if "+" not in given.region:
            raise
        return START_AGAIN  # Another mirror has taken the lead.


sys.exit(main())
