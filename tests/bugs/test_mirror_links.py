"""One mirror that is slow or hard to reach does not hold up its stripe."""
import contextlib
import os
import socket
import time
import types

from known import known_bug, promised
from links import Link
from mirrors import Mirrors
from peers import STUCK, Peer
from scene import eventually, within
from servers import Relay


class OneWayRelay(Relay):
    """It loses the replies for every connection that is not in `spared`, once that is set."""
    spared = None

    def _pump(self, source, sink, allowed):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if allowed is self.requests or self.spared is None or sink in self.spared:
                    sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def server_at(address):
    return types.SimpleNamespace(port=int(address.split(":")[1]))


def url_through(addresses):
    return "tcp://" + "+".join(addresses)


def leader_of(mirrors):
    return next((number for number, one in enumerate(mirrors.look()) if one["role"] == "leader"), None)


@known_bug(steady=False)
def test_lost_replies_stall_stripe(scene):
    """Peers get another leader in about a second, even if the old one still hears their requests."""
    mirrors = Mirrors(scene).init(peers=16)
    first, *others = mirrors.addresses[0]
    relay = OneWayRelay(scene, server_at(first))
    url = url_through([relay.address, *others])
    mirrors.start(0, url=url, options=["--listen", first]).start(1, 2, url=url)
    eventually(lambda: mirrors.settled() and leader_of(mirrors) == 0)
    between_mirrors, clients = set(relay.sockets), Peer(scene)
    clients.run(f"""
        from concurrent.futures import ThreadPoolExecutor
        columns = [fablock.Table({url!r}).column(f'events{{number}}') for number in range(16)]

        def time_an_append(number):
            time.sleep(0.1 * number)
            began = time.monotonic()
            columns[number].append(b'row')
            return time.monotonic() - began
    """)
    relay.spared = between_mirrors
    outcome = clients.attempt("max(ThreadPoolExecutor(16).map(time_an_append, range(16)))", 2 * STUCK)
    promised(outcome == "done" and clients.value < 1.2, (outcome, clients.value))


@known_bug(steady=False)
def test_slow_name_blocks_other_mirrors(scene):
    """A client reaches two mirrors by name, while the name of the dead third is slow to fail."""
    mirrors = Mirrors(scene).init().start().settle()
    mirrors.stop(0)
    scene.fablock("append", mirrors.url, "events", stdin="row")
    names = "gone.test", "second.test", "third.test"
    url = url_through(one.replace("127.0.0.1", name) for name, one in zip(names, mirrors.addresses[0]))
    resolver = os.environ | {"LD_PRELOAD": str(scene.program("slow_name"))}
    ending = scene.attempt("append", "-w", 10, url, "events", stdin="row", seconds=15, env=resolver)
    promised(ending[0] == 0, ending)


@known_bug(steady=False)
def test_slow_follower_takes_the_lead(scene):
    """A mirror that returns behind a slow link stays a follower, so that no call waits for that link."""
    mirrors = Mirrors(scene).init()
    addresses = mirrors.addresses[0]
    links = [Link(scene, server_at(address)) for address in addresses]

    def start_the_distant_one():
        mirrors.start(0, url=url_through(link.address for link in links), options=["--listen", addresses[0]])

    start_the_distant_one()
    mirrors.start(1, 2, url=url_through([links[0].address, *addresses[1:]])).settle()
    mirrors.stop(0)
    for link in links:
        link.round_trip = 0.04
    scene.fablock("append", mirrors.url, "events", stdin="row")
    start_the_distant_one()
    promised(not within(15, lambda: time.sleep(0.2) or leader_of(mirrors) == 0), "the distant mirror leads")
