"""One way to a server leads nowhere, while another works."""
import os
import resource
import socket

import pytest

from known import promised
from mirrors import Mirrors
from peers import Peer
from scene import PATIENCE, within
from servers import Server


@pytest.fixture
def with_dead_ipv6(scene, monkeypatch):
    """Gives an address a name, whose IPv6 address drops every call because its queue is full."""
    monkeypatch.setenv("LD_PRELOAD", str(scene.program("two_addresses")))

    def named(address):
        port = int(address.rpartition(":")[2])
        try:
            scene.enter_context(socket.create_server(("::1", port), family=socket.AF_INET6, backlog=0))
        except OSError:
            pytest.skip("needs that port on the IPv6 loopback address")
        scene.enter_context(socket.create_connection(("::1", port)))
        return f"both.test:{port}"

    return named


def expect_rows_to_land(scene, url):
    peer = Peer(scene, url)
    outcome = peer.attempt("""
        columns = [table.column(str(number)) for number in range(16)]
        for _ in range(20):
            [column.submit(b"row") for column in 8 * columns], table.flush(timeout=40)
    """)
    promised(outcome == "done", peer.value)


def start_relay(scene, url):
    relay = scene.spawn("relay", url)
    assert relay.hear().startswith("relaying")
    return relay


def test_relay_that_cannot_connect_strands_rows(scene):
    """The relay has a descriptor for its caller, and none for the server."""
    server = Server(scene, scene.region()).start()
    relay = start_relay(scene, server.url)
    limit = len(os.listdir(f"/proc/{relay.pid}/fd")) + 1
    resource.prlimit(relay.pid, resource.RLIMIT_NOFILE, (limit, limit))
    expect_rows_to_land(scene, server.url)


def test_relay_stalls_on_dead_ipv6_address(scene, with_dead_ipv6):
    url = "tcp://" + with_dead_ipv6(Server(scene, scene.region()).start().address)
    start_relay(scene, url)
    expect_rows_to_land(scene, url)


def test_mirrors_never_try_second_address(scene, with_dead_ipv6):
    mirrors = Mirrors(scene).init()
    mirrors.addresses = [[with_dead_ipv6(address) for address in mirrors.addresses[0]]]
    promised(within(PATIENCE, mirrors.start().settled), mirrors.look())


def test_sandboxed_client_behind_relay_never_reconnects(scene):
    server = Server(scene, scene.region()).start()
    start_relay(scene, server.url)
    peer = Peer(scene, server.url, inside=("env", f"LD_PRELOAD={scene.program('no_netlink')}"))
    peer.run("""
        columns = [table.column(str(number)) for number in range(16)]
        for _ in range(20):
            [column.submit(b"row") for column in 8 * columns], table.flush()
    """)
    server.process.end()
    server.start()
    promised(peer.can_lock("orders", 40), peer.value)
