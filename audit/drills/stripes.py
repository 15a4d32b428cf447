"""A region on two word servers, one of which is out, is replaced, or loses its disk."""

import signal
import struct
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager

import fablock

from audit.drills.drill import NEVER_DEAD_MS, Drill, eventually, outcome, refusal, visit
from audit.drills.recovery import BAD_REGION
from audit.faults.link import Link
from audit.faults.server import Server, copy_disk, url
from audit.wire import REVOKE
from audit.workload import PATIENCE, run_command

NAMES = ["job", "other"]  # Domains are dealt to the stripes in turn.


@contextmanager
def two_servers(
    drill: Drill, name: str, dead_after_ms: int = NEVER_DEAD_MS
) -> Iterator[tuple[Server, Server, str]]:
    disk = drill.region(name, dead_after_ms, "--stripes", 2)
    copy_disk(disk, second_disk := disk.with_name(f"{name}-second.disk"))
    with Server(disk, "--stripe", 0) as first, Server(second_disk, "--stripe", 1) as second:
        yield first, second, url([first.port, second.port])


def other_stripes_go_on(drill: Drill) -> None:
    with two_servers(drill, "half-out") as (_, second, region), fablock.Table(region) as table:
        on_second, on_first = (table.domain(name) for name in NAMES)  # The catalogue's lock came first.
        for name in NAMES:
            visit(table, name, PATIENCE)
        second.pause()
        drill.expect("the stripe that is up", outcome(lambda: on_first.lock(PATIENCE / 3).unlock()), None)
        drill.expect("the stripe that is out", outcome(lambda: on_second.lock(0.1).unlock()), "timeout")
        second.send(signal.SIGCONT)
        drill.expect("once it is back", eventually(lambda: on_second.lock(1).unlock()), None)


def expect_to_hold(drill: Drill, guards: Iterable[fablock.Guard], after: str) -> None:
    for name, guard in zip(NAMES, guards):
        drill.expect(f"{name}, after {after}", outcome(lambda: guard.write(0, b"mine")), None)
        outcome(guard.unlock)


def short_cut_from_a_stripe_costs_no_life(drill: Drill) -> None:
    with two_servers(drill, "cut", 20_000) as (first, second, region), closing(Link([second.port])) as link:
        with fablock.Table(url([first.port, *link.ports])) as holder, fablock.Table(region, host="next"):
            guards = holder.lock_all(NAMES)
            link.cut("up", "down")
            time.sleep(6)
            link.heal()
            expect_to_hold(drill, guards, "the cut")


def long_outage_of_a_stripe_costs_no_life(drill: Drill) -> None:
    with two_servers(drill, "outage", 2000) as (_, second, region):
        with fablock.Table(region) as holder, fablock.Table(region, host="next"):
            guards = holder.lock_all(NAMES)
            second.pause()
            time.sleep(5)
            second.send(signal.SIGCONT)
            expect_to_hold(drill, guards, "the outage")


def long_cut_from_a_stripe_ends_the_life(drill: Drill) -> None:
    """The holder goes on beating, since only stripe 1 is out of its reach."""
    with two_servers(drill, "parted", 2000) as (first, second, region), closing(Link([second.port])) as link:
        with fablock.Table(url([first.port, *link.ports])) as holder:
            with fablock.Table(region, host="next") as table:
                guards = holder.lock_all(NAMES)
                link.cut("up", "down")
                for name in NAMES:
                    dirty = outcome(lambda: visit(table, name, PATIENCE / 2)[1])
                    drill.expect(f"{name}, for the next owner", dirty, True)
                link.heal()
                for guard in guards:
                    drill.expect("the old owner's write", outcome(lambda: guard.write(0, b"late")), "revoked")
                    outcome(guard.unlock)


def revocation_needs_every_stripe(drill: Drill) -> None:
    """The operator's request is held up on its way to stripe 1, to which the victim can still write."""
    with two_servers(drill, "held-up") as (first, second, region), closing(Link([second.port])) as link:
        with fablock.Table(region, host="victim") as victim, fablock.Table(region, host="next") as table:
            on_second, on_first = (table.domain(name) for name in NAMES)
            guard, _ = victim.lock_all(NAMES)
            seat, life = victim.identity
            link.cut_at(REVOKE + struct.pack("<II", seat, life))
            delayed = url([first.port, *link.ports])
            done = run_command("revoke", "--wait", 0.3, delayed, seat)
            drill.expect("revoke's exit status", done.returncode, 75)
            for domain in (on_first, on_second):
                drill.expect(f"{domain.name} meanwhile", outcome(lambda: domain.lock(0.2).epoch), "timeout")
            link.heal()
            drill.expect("run again", run_command("revoke", delayed, seat).returncode, 0)
            drill.expect("the next grant", outcome(lambda: visit(table, NAMES[1], PATIENCE / 3)[1]), True)
            drill.expect("the victim's write", outcome(lambda: guard.write(0, b"late")), "revoked")


def expect_newcomers_refused(drill: Drill, step: str, region: str, second: Server) -> None:
    """A join does not wait for a stripe that is slow, so the refusal may come only with that stripe's first
    use. The second newcomer is sure to join that way."""
    def use(meanwhile: Callable[[], None]) -> object:
        with fablock.Table(region) as table:
            meanwhile()
            return refusal(table)

    drill.expect(step, outcome(lambda: use(lambda: None)), "refused")
    second.pause()
    late = outcome(lambda: use(lambda: second.send(signal.SIGCONT)))
    second.send(signal.SIGCONT)
    drill.expect(f"{step}, after a pause", late, "refused")


def another_region_is_refused(drill: Drill) -> None:
    with two_servers(drill, "mixed") as (_, second, region), fablock.Table(region) as table:
        visit(table)
        second.stop()
        second.start(drill.region("formatted-anew", NEVER_DEAD_MS, "--stripes", 2))
        expect_newcomers_refused(drill, "a newcomer", region, second)
        drill.expect("a peer", refusal(table), "refused")
        second.stop()
        second.start()
        drill.expect("with the right disk back", eventually(lambda: visit(table)[0] > 1), True)


def lost_stripe_is_restored(drill: Drill) -> None:
    with two_servers(drill, "lost") as (first, second, region):
        with fablock.Table(region) as table:
            highest = max(table.column(name).append(name.encode()).epoch for name in NAMES * 3)
        first.stop()
        second.stop()
        copy_disk(first.disk, substitute := first.disk.with_name("substitute.disk"))
        first.start()
        second.start(substitute)
        expect_newcomers_refused(drill, "before the restore", region, second)
        drill.expect("a restore that may lose nothing", run_command("restore", region).returncode, BAD_REGION)
        run_command("restore", "--accept-loss", region, check=True)
        with fablock.Table(region) as table:
            for name, rows in zip(NAMES, [0, 3]):
                epoch, dirty = visit(table, name, PATIENCE)
                found = [epoch > highest, dirty, len(table.column(name).read())]
                drill.expect(f"{name}: a higher epoch, dirty, and its rows", found, [True, True, rows])
        drill.expect("fablock check", run_command("check", region).returncode, 0)
