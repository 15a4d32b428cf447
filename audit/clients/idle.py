"""Times the reclaim where `dead_after` is long and the survivors make no calls.

The limit counts from the revocation, so the news must reach them by some other way than the holder's silence.
"""

import os
import signal
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from audit.clients.holder import Ending, LocalHolder, holder_in
from audit.clients.peer import Peer
from audit.clients.reclaim import BY_LOCK, BY_TRY_LOCK, time_sweep, time_taking
from audit.record import Recorder
from audit.wire import addresses
from audit.workload import OTHER_HOSTS

# The six survivors are numbered in seat order, from the one after the holder to the one before it.
NOBODY: list[int] = []
NEIGHBOURS = [0, 1, 4, 5]
ALL_BUT_ONE = [0, 1, 3, 4, 5]
EVERYBODY = [0, 1, 2, 3, 4, 5]


@contextmanager
def pausing(survivors: list[LocalHolder], holder: LocalHolder, places: list[int]) -> Iterator[None]:
    ring = sorted(survivors, key=lambda survivor: (survivor.seat < holder.seat, survivor.seat))
    with ExitStack() as stack:
        for place in places:
            ring[place].stop()
            stack.callback(ring[place].process.send_signal, signal.SIGCONT)
            os.waitid(os.P_PID, ring[place].process.pid, os.WSTOPPED)
        yield


def reclaim_among_idlers(region: str, host: str, recorder: Recorder, folder: Path) -> None:
    with ExitStack() as stack:
        survivors = [
            stack.enter_context(holder_in("stand-by", region, other, folder)) for other in OTHER_HOSTS * 2
        ]
        sweeps = [(Ending.OPERATOR, paused) for paused in (NOBODY, NEIGHBOURS, ALL_BUT_ONE)]
        for ending, paused in sweeps + [(Ending.BARE, NEIGHBOURS)] * bool(addresses(region)):
            with holder_in("hoard", region, host, folder) as holder, pausing(survivors, holder, paused):
                time_sweep(recorder, holder, ending, f", {len(paused)} paused")

        peer = Peer(region, host, recorder)  # The only one that can see the holder's process exit.
        with holder_in("hoard", region, host, folder) as holder:
            time_sweep(recorder, holder, Ending.EXIT, "")
        for ending, timeouts, waiting, case in [
            (Ending.OPERATOR, BY_TRY_LOCK, False, ", then try_lock"),
            (Ending.OPERATOR, BY_LOCK, False, ", then lock"),
            (Ending.OPERATOR, BY_LOCK, True, ", during lock"),
            (Ending.EXIT, BY_LOCK, True, ", during lock"),
        ]:
            with holder_in("sit", region, host, folder) as holder, pausing(survivors, holder, EVERYBODY):
                time_taking(peer, holder, ending, timeouts, case, waiting)
