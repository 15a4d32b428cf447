"""Mirrors that are not where a URL says."""
import os
import pathlib
import re
import signal
import socket
import types

import pytest

from known import promised
from mirrors import Mirrors
from peers import Peer
from scene import PATIENCE, eventually, within


def move_two(mirrors, *, leaving_heirs):
    """With heirs, another region then has mirrors at the two old addresses."""
    heirs = Mirrors(mirrors.scene)
    heirs.addresses[0][1:] = mirrors.addresses[0][1:]
    mirrors.move(1), mirrors.move(2)
    if leaving_heirs:
        heirs.files = [mirrors.scene.folder / f"heir{number}" for number in range(3)]
        mirrors.scene.region("--mirrors", 3, name="heir0", size="64M")
        heirs.start().settle()


def leader_of(mirrors):
    return eventually(lambda: [one["mirror"] for one in mirrors.look() if one["role"] == "leader"])[0]


def test_reused_addresses_end_running_peers(scene):
    mirrors = Mirrors(scene).init().start().settle()
    peer = Peer(scene, mirrors.url).holding("orders")
    move_two(mirrors, leaving_heirs=True)
    peer.run("guard.append(b'after the moves')")
    mirrors.stop(leader_of(mirrors), sign=signal.SIGKILL)
    promised(peer.attempt("guard.append(b'after the failover')") == "done", peer.value)


def expect_a_killed_steward_back(scene, *, leaving_heirs):
    mirrors = Mirrors(scene).init().start().settle()
    move_two(mirrors, leaving_heirs=leaving_heirs)
    Peer(scene, mirrors.url).begin("""
        columns = [table.column(str(number)) for number in range(16)]
        while True:
            [column.submit(b"row") for column in columns], time.sleep(0.01)
    """)

    def stewards():
        lists = pathlib.Path(f"/proc/{mirrors.processes[0].pid}/task").glob("*/children")
        return {int(child) for children in lists for child in children.read_text().split()}

    def has_another_in_office():
        said = scene.attempt("status", "--all", mirrors.url)[1]
        return any(re.search(rf"\b{process}\b", said) for process in stewards() - {killed})

    [killed] = eventually(stewards)
    os.kill(killed, signal.SIGKILL)
    promised(within(PATIENCE, has_another_in_office), mirrors.said(0))


def test_two_moves_leave_leader_without_steward(scene):
    expect_a_killed_steward_back(scene, leaving_heirs=False)


def test_restarted_steward_serves_another_region(scene):
    expect_a_killed_steward_back(scene, leaving_heirs=True)


@pytest.fixture
def hidden(scene):
    """Mirror 0 listens where nobody calls it. `truth` has the address that it does listen at."""
    mirrors, truth = Mirrors(scene).init().start().settle(), Mirrors(scene)
    truth.addresses[0][1:] = mirrors.addresses[0][1:]
    mirrors.stop(0)
    mirrors.start(0, options=("--listen", truth.addresses[0][0]))
    return types.SimpleNamespace(mirrors=mirrors, truth=truth.settle())


def test_unreachable_mirror_keeps_a_lead_that_it_has_won(scene, hidden):
    Peer(scene, hidden.truth.url).holding("local")
    leader = leader_of(hidden.truth)
    hidden.mirrors.stop(leader, sign=signal.SIGKILL)
    survivor = "tcp://" + hidden.mirrors.addresses[0][leader % 2 + 1]  # The only one that a newcomer reaches.
    promised(within(PATIENCE, lambda: scene.attempt("ls", survivor)[0] == 0), "others are shut out")


def test_healthy_followers_are_called_silent(scene):
    """Mirror 0 gives out an address that never answers. A peer that knows its true one keeps it leading."""
    mirrors = Mirrors(scene).init()
    deaf = f"127.0.0.1:{scene.enter_context(socket.create_server(('127.0.0.1', 0))).getsockname()[1]}"
    url = mirrors.url.replace(mirrors.addresses[0][0], deaf)
    mirrors.start(0, url=url, options=("--listen", mirrors.addresses[0][0])).start(1, 2).settle()
    Peer(scene, mirrors.url).holding("orders").begin("while True: guard.append(b'row'), time.sleep(0.01)")

    def names_the_leader():
        scene.attempt("ls", mirrors.url)  # If mirror 0 has handed over, a caller makes it ask to lead again.
        return mirrors.leads_or_is_voted_on(0) and f"it follows {deaf}" in scene.attempt("ls", url)[1]

    promised(within(PATIENCE, names_the_leader), "none is named")
