"""No row of a dead command of `fablock run` lands once the next one has started."""
import contextlib
import os
import signal
import sys

import pytest

from known import known_bug, needs_namespaces, promised, promised_outcome
from links import Link
from peers import CONTAINER, Peer
from scene import FABLOCK, eventually, within
from servers import Server
from test_wrapped_jobs import family, numbers_from

import fablock

SENDER = """
import fablock, sys
table = fablock.Table(sys.argv[1])
columns = {name: table.column(name) for name in ("log", *"abcdefghijklmnop")}  # So many go to a steward.
for line in sys.stdin:
    for name, column in columns.items():
        column.submit(f"{line.strip()} of {name}\\n".encode())
    table.flush()
    print("confirmed", flush=True)
"""


@pytest.mark.parametrize("sign", [signal.SIGKILL, signal.SIGTERM], ids=["run", "command"])
@pytest.mark.parametrize("host", [(), pytest.param(CONTAINER, marks=needs_namespaces)], ids=["here", "away"])
def test_killed_jobs_row_lands_under_next_run(scene, host, sign, wrapper=(), start_heir=None, strike=None):
    """The steward's link is held from when it writes the last row until the next command has looked."""
    server = Server(scene, scene.region(size="4G"), "--memory", "--no-steward").start()
    link, carried = Link(scene, server), []
    scene.spawn("steward", link.url)
    log = scene.enter_context(fablock.Table(server.url)).column("log")
    job = scene.spawn("run", server.url, "job", "--", *wrapper, sys.executable, "-c", SENDER, server.url)
    link.on_request = lambda _, data: b"an early row of log" in data and carried.append(True)

    def goes_through_the_steward():
        carried.clear()
        job.say("an early row")
        job.expect("confirmed")
        return carried

    eventually(goes_through_the_steward)
    next_run = *host, FABLOCK, "run", server.url, "job", "--", "sh", "-c", "echo $$; read _"
    heir = start_heir(server.url) if start_heir else scene.start(*next_run)
    eventually(lambda: scene.domain(server.url, "job")["waiters"])
    eventually(goes_through_the_steward)
    link.on_request = lambda _, data: b"the last row of log" in data and link.cut()
    job.say("the last row")
    eventually(lambda: link.is_cut or job.hear(0))  # On a busy machine the sender may commit it itself.
    strike(server.url, job) if strike else job.send_signal(sign)
    started = heir.hear(5)
    at_the_start = len(list(log.read()))
    link.on_request = lambda *_: None
    link.mend()
    if not started:
        numbers_from(heir)
        at_the_start = len(list(log.read()))
    promised(not within(1, lambda: len(list(log.read())) > at_the_start),
             "a row landed under the next command")


def test_peer_with_a_copy_of_the_environment_holds_up_no_later_command(scene):
    region = scene.region()
    held = scene.attempt("run", region, "job", "--", "sh", "-c", "echo $FABLOCK_HELD; false")[1].strip()
    stranger = Peer(scene, region, inside=("env", f"FABLOCK_HELD={held}")).holding("other")
    assert scene.grant(region, "job")[1]
    stranger.run("guard.unlock()")


@needs_namespaces
def test_try_gives_up_while_a_dead_jobs_peer_is_not_revoked(scene):
    """Nobody can see that this peer has exited, since it had a PID namespace of its own."""
    region = scene.region()
    joins = f"import fablock, os; table = fablock.Table({region!r}); print(table.identity.seat); os._exit(1)"
    job = scene.spawn("run", region, "job", "--", *CONTAINER, sys.executable, "-uc", joins)
    [seat] = numbers_from(job)
    assert job.finish()[0] == 1
    status, said = scene.attempt("run", "-n", "--verbose", region, "job", "--", "true")
    promised(status == 1 and "may still land" in said, "the next command ran beside that peer's rows")
    scene.fablock("revoke", region, seat)
    assert scene.grant(region, "job")[1]


def test_row_of_job_with_clean_environment_lands_late(scene):
    test_killed_jobs_row_lands_under_next_run(scene, (), signal.SIGTERM, ("env", "-u", "FABLOCK_HELD"))


def test_nested_job_blocks_unrelated_dirty_run(scene):
    region = scene.region()
    assert scene.attempt("run", region, "job", "--", "false")[0] == 1
    nested = Peer(scene, region,
                  inside=(FABLOCK, "run", region, "a", "--", FABLOCK, "run", region, "b", "--"))
    process = nested.run("os.getpid()")
    os.kill(process, signal.SIGSTOP)
    status, said = scene.attempt("run", "-w", 20, region, "job", "--", "true")
    os.kill(process, signal.SIGKILL)
    promised(status == 0, f"a free lock gave {status}: {said}")


@needs_namespaces
def test_crashed_job_in_namespace_blocks_next_run(scene):
    region = scene.region()
    joins = f"import fablock, os; table = fablock.Table({region!r}); os._exit(3)"
    assert scene.attempt("run", "--pid-namespace", region, "job", "--", sys.executable, "-c", joins)[0] == 3
    promised_outcome(scene.attempt("run", "-w", 5, region, "job", "--", "true")[0], 0, bug=1)


@needs_namespaces
@known_bug(steady=False)
def test_crashed_job_in_its_own_namespace_blocks_next_run(scene):
    region = scene.region()
    joins = f"import fablock, os; table = fablock.Table({region!r}); os._exit(3)"
    assert scene.attempt("run", region, "job", "--", *CONTAINER, sys.executable, "-c", joins)[0] == 3
    promised_outcome(scene.attempt("run", "-w", 5, region, "job", "--", "true")[0], 0, bug=1)


def start_program(scene):
    locks = "guard = fablock.Table(sys.argv[1]).lock('job'); print(os.getpid()); input()"
    return lambda url: scene.python(locks, url)


@pytest.mark.parametrize("sign", [signal.SIGKILL, signal.SIGTERM], ids=["run", "command"])
def test_killed_jobs_row_lands_under_a_program(scene, sign):
    test_killed_jobs_row_lands_under_next_run(scene, (), sign, start_heir=start_program(scene))


@known_bug(steady=False)
def test_revoked_jobs_row_lands_under_a_program(scene):
    def revoke_keeper(url, job):
        scene.attempt("revoke", "--grace", 0, "--pid", job.pid, url)

    test_killed_jobs_row_lands_under_next_run(scene, (), None, start_heir=start_program(scene),
                                              strike=revoke_keeper)


@known_bug(steady=False)
@pytest.mark.xfail(reason="a known issue, whose scene is a race too", strict=False)
def test_killed_reapers_row_lands_under_library_owner(scene):
    def kill_keeper_and_reaper(_, job):
        _, reaper, keeper, *_ = family(job.pid)
        for pid in keeper, reaper:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    test_killed_jobs_row_lands_under_next_run(scene, (), None, start_heir=start_program(scene),
                                              strike=kill_keeper_and_reaper)
