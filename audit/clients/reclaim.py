"""Times the reclaim of a holder's domains on one clock, which starts before the revocation is complete."""

import json
import subprocess
import time
from collections.abc import Generator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from audit.clients.chores import insist
from audit.clients.holder import Ending, Holder, Missed, holder_in, idle_domains, victim
from audit.clients.lines import Lines
from audit.clients.peer import Grant, Peer, status
from audit.clients.snapshot import LocalServer
from audit.record import SECOND, Fields, Recorder
from audit.wire import Role, addresses, every_stripe, leader
from audit.workload import KEPT, LIMIT_WHEN_BUSY, PATIENCE, command

# How the domains are asked for. A wait outlasts every limit, since a call that gives up repairs on its way.
BY_LOCK: list[float | None] = [PATIENCE]
BY_TRY_LOCK: list[float | None] = [None]


def time_taking(
    peer: Peer, holder: Holder, ending: Ending, timeouts: list[float | None], case: str, waiting: bool = False
) -> None:
    """Takes each kept domain on a thread. With `waiting`, they ask while the holder is still well."""
    domains = [peer.find(name) for name in KEPT]
    detection = status(peer.region)["dead_after_ms"] * SECOND // 1000 if ending == Ending.SILENCE else 0
    with ThreadPoolExecutor(len(KEPT)) as pool:

        def ask() -> list[Future[Grant]]:
            return [pool.submit(peer.insist, *each) for each in zip(domains, timeouts * len(KEPT))]

        asked = ask() if waiting else []
        time.sleep(0.2 * waiting)
        with peer.recorder.call("reclaim", case=f"{ending}{case}", detection=detection) as outputs:
            outputs["early"] = sum(each.done() for each in asked)
            with holder.ended(ending, peer.recorder) as unrevoked:
                grants = [each.result() for each in asked or ask()]
                outputs.update(unrevoked=unrevoked, taken=time.monotonic_ns())
    peer.work_and_unlock(grants)


def reclaim(peer: Peer, folder: Path) -> None:
    """Takes the domains of a holder that an operator revokes, and then of one that the others must detect."""
    for ending in (Ending.OPERATOR, Ending.SILENCE):
        with holder_in("sit", peer.region, peer.host, folder) as holder:
            time_taking(peer, holder, ending, BY_TRY_LOCK + BY_LOCK, "")
        for name in KEPT:
            peer.work(grant := insist(peer, name, 1.0))
            peer.unlock(grant)


def reclaim_after_cut_off(peer: Peer, folder: Path) -> None:
    with victim("sit", peer.region, peer.host, folder, Ending.CUT_OFF) as holder:
        time_taking(peer, holder, Ending.CUT_OFF, BY_LOCK, ", during lock", waiting=True)


def looks(region: str) -> Generator[tuple[int, int, list[Fields]], None, None]:
    """The idle domains that are held or dirty, again and again, with two times that enclose each look."""
    with subprocess.Popen(
        command("top", "--json", "--interval", 0.001, region), stdout=subprocess.PIPE
    ) as top:
        assert top.stdout
        try:
            before = time.monotonic_ns()
            for line in top.stdout:
                after = time.monotonic_ns()
                yield before, after, idle_domains(json.loads(line))
                before = after
        finally:
            top.kill()


def watch_by_top(recorder: Recorder, holder: Holder, ending: Ending) -> Fields:
    with closing(looks(holder.region)) as watch:
        held = len(next(watch)[2])
        with holder.ended(ending, recorder) as unrevoked:
            revoked = unfinished = time.monotonic_ns()
            for before, after, domains in watch:
                if all(domain["state"] == "free" for domain in domains) or after > revoked + LIMIT_WHEN_BUSY:
                    break
                unfinished = max(before, revoked)
    freed = sum(domain["state"] == "free" and domain["dirty"] for domain in domains)
    return {"held": held, "freed": freed, "at_least": unfinished - revoked, "at_most": after - unrevoked}


def watch_by_wire(recorder: Recorder, holder: Holder, ending: Ending) -> Fields:
    """`status` must agree with the lines: each was seen past the holder's epoch, and not past its last."""
    held = sorted(domain["epoch"] for domain in idle_domains(status(holder.region)))
    with every_stripe(holder.region, Role.OBSERVER) as stripes:
        lines = Lines(stripes)
        records = lines.records_held_by(holder.seat, holder.life)
        with closing(leader(holder.region, Role.CONTROL)) as first_stripe:
            if holder.is_revoked(first_stripe):
                raise Missed
        began = time.monotonic_ns()
        with holder.ended(ending, recorder) as unrevoked:
            revoked = time.monotonic_ns()
            unfinished, finished, epochs = lines.await_freed(records, revoked + LIMIT_WHEN_BUSY)
    freed = [d["epoch"] for d in idle_domains(status(holder.region)) if d["state"] == "free" and d["dirty"]]
    return {
        "held": len(held),
        "freed": len(freed),
        "seen": sum(first < seen <= last for first, seen, last in zip(held, sorted(epochs), sorted(freed))),
        "revoked_after": revoked - began,
        "at_least": max(0, unfinished - revoked),
        "at_most": finished - unrevoked,
    }


def count_repeated_repairs(holder: Holder, held: dict[str, int]) -> int:
    """Once the life is marked as swept. One repair leaves the epoch after the holder's."""
    deadline = time.monotonic_ns() + LIMIT_WHEN_BUSY
    while time.monotonic_ns() < deadline and any(
        [each["seat"], each["life"], each["reclaimed"]] == [holder.seat, holder.life, False]
        for each in status(holder.region)["revocations"]
    ):
        time.sleep(0.01)
    return sum(domain["epoch"] > held[domain["name"]] + 1 for domain in idle_domains(status(holder.region)))


def time_sweep(recorder: Recorder, holder: Holder, ending: Ending, case: str) -> None:
    """Watches domains that nobody asks for. It takes no seat, so it does not help."""
    watch = watch_by_wire if addresses(holder.region) else watch_by_top
    with recorder.call("sweep", case=f"{ending}{case}") as outputs:
        held = {domain["name"]: domain["epoch"] for domain in idle_domains(status(holder.region))}
        outputs.update(watch(recorder, holder, ending))
        outputs["repeated"] = count_repeated_repairs(holder, held)


def sweep(region: str, host: str, recorder: Recorder, folder: Path, ending: Ending) -> None:
    with victim("hoard", region, host, folder, ending) as holder:
        time_sweep(recorder, holder, ending, "")


def snapshot(
    region: str,
    host: str,
    recorder: Recorder,
    folder: Path,
    ending: Ending,
    server: LocalServer,
    delay: float,
) -> None:
    """The same question for one moment. Nothing looks before then, so nothing slows the sweep."""
    with victim("hoard", region, host, folder, ending) as holder:
        with recorder.call("snapshot", case=ending, held=len(idle_domains(status(region)))) as outputs:
            began = time.monotonic_ns()
            with holder.ended(ending, recorder) as unrevoked:
                began = unrevoked if ending == Ending.CUT_OFF else began
                outputs["revoked_after"] = time.monotonic_ns() - began
                time.sleep(max(0, delay - (time.monotonic_ns() - began) / SECOND))
                stopped, report = server.snapshot()
            freed = sum(domain["state"] == "free" and domain["dirty"] for domain in idle_domains(report))
            outputs.update(after=stopped - began, freed=freed)
