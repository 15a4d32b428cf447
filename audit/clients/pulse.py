"""Calls that wait for nobody but the servers, so that their times are those of a failover."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import fablock

from audit.clients.peer import Peer

REST = 0.01


def take_the_pulse(peer: Peer) -> None:
    """Domains are dealt to the stripes in turn, so each stripe gets one of these columns."""
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    names = [f"pulse/{peer.host}/{index}" for index in range(peer.region.count(",") + 1)]

    def beat(domain: fablock.Domain) -> None:
        column = fablock.Column(domain)
        while not stopping.wait(REST):
            with peer.call("pulse", domain=domain.name):
                column.append(b"appended")
                column.submit(b"submitted").wait()
                with domain.lock() as guard:
                    guard.truncate()

    domains = peer.table.domains(names, 1 << 16)
    peer.recorder.note("joined")
    with ThreadPoolExecutor(len(domains)) as pool:
        list(pool.map(beat, domains))
