"""One mirror that is slow or hard to reach does not hold up its stripe."""
import os
import time
import types

from known import known_bug, promised
from links import Link
from mirrors import Mirrors
from peers import Peer
from scene import within


def links_to(scene, mirrors):
    ports = (int(address.split(":")[1]) for address in mirrors.addresses[0])
    return [Link(scene, types.SimpleNamespace(port=port)) for port in ports]


def url_through(addresses):
    return "tcp://" + "+".join(addresses)


def leader_of(mirrors):
    return next((number for number, one in enumerate(mirrors.look()) if one["role"] == "leader"), None)


@known_bug(steady=False)
def test_lost_replies_stall_stripe(scene):
    """Peers get another leader in about a second, even if the old one still hears their requests."""
    mirrors = Mirrors(scene).init(peers=16, dead_after_ms=2000).start().settle()
    links = links_to(scene, mirrors)
    clients, url = Peer(scene), url_through(link.address for link in links)
    clients.run(f"""
        from concurrent.futures import ThreadPoolExecutor
        columns = [fablock.Table({url!r}).column(f'events{{number}}') for number in range(16)]

        def append_for_a_second(column):
            for _ in range(10):
                column.append(b'row')
                time.sleep(0.1)
    """)
    links[leader_of(mirrors)].replies.clear()
    outcome = clients.attempt("list(ThreadPoolExecutor(16).map(append_for_a_second, columns))", 3)
    promised(outcome == "done", outcome)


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
    links, addresses = links_to(scene, mirrors), mirrors.addresses[0]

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
