"""Whom a client of mirrors believes, and what it shows of them."""
import contextlib
import signal
import socket
import threading
import time

from files import copy
from known import promised
from mirrors import Mirrors
from scene import PATIENCE, eventually, within
from servers import Server, reserve_port


def serve_alone_at(scene, path, address):
    stray = Server(scene, path)
    stray.address, stray.url = address, f"tcp://{address}"
    return stray.start("--moved")


def appends_without_the_others(scene, mirrors):
    """Whether a new client writes to whatever stands in for mirror 2, while that alone answers."""
    for number in 0, 1:
        mirrors.processes[number].pause()
    status, _ = scene.attempt("append", "-w", 1, mirrors.url, "c", stdin="astray\n")
    for number in 0, 1:
        mirrors.processes[number].resume()
    return status == 0


def test_stray_server_splits_clients(scene):
    mirrors = Mirrors(scene).init().start().settle()
    mirrors.stop(2)
    serve_alone_at(scene, scene.region(name="stray"), mirrors.addresses[0][2])
    promised(not appends_without_the_others(scene, mirrors), "the stray server took a row")
    for _ in range(5):
        scene.fablock("append", "-w", 30, mirrors.url, "c", stdin="row\n")
    assert scene.fablock("cat", "tcp://" + "+".join(mirrors.addresses[0][:2]), "c") == "row\n" * 5


def test_a_lone_server_with_an_old_copy_of_the_region_is_not_believed(scene):
    mirrors, old = Mirrors(scene), scene.folder / "old"
    copy(scene.region(name="mirror0"), old)
    mirrors.start().settle().stop(2)
    serve_alone_at(scene, old, mirrors.addresses[0][2])
    for _ in range(10):
        scene.fablock("append", "-w", 30, mirrors.url, "c", stdin="row\n")
    read = scene.attempt("cat", "tcp://" + "+".join(mirrors.addresses[0][:2]), "c")
    promised(read == (0, "row\n" * 10), read)


def test_misplaced_mirror_stops_stripe(scene):
    mirrors = Mirrors(scene, stripes=2).init().start().settle()
    mirrors.stop(2)
    mirrors.start(2, url="tcp://" + ",".join("+".join(stripe) for stripe in reversed(mirrors.addresses)))
    eventually(lambda: "serving" in mirrors.said(2))
    for _ in range(10):
        status, said = scene.attempt("append", "-w", 30, mirrors.url, "c", stdin="row\n")
        promised(status == 0, said)


def test_revoked_peer_hangs_after_move(scene):
    mirrors = Mirrors(scene).init(dead_after_ms=500).start().settle()
    neighbour = scene.python("table = fablock.Table(sys.argv[1], join_timeout=60); print('joined'); input()",
                             mirrors.url)
    neighbour.expect("joined")
    peer = scene.python("""
        table = fablock.Table(sys.argv[1], join_timeout=60)
        domain, guard = table.domain("work"), table.lock("held")
        print("ready"), input()
        while True:
            try:
                domain.lock(timeout=1).unlock()
                break
            except fablock.Error:
                pass
        print("rejoined")""", mirrors.url)
    peer.expect("ready")
    peer.pause()
    mirrors.stop(0, sign=signal.SIGKILL)
    mirrors.files[0] = scene.folder / "moved"
    mirrors.addresses[0][0] = f"127.0.0.1:{reserve_port(scene)}"
    mirrors.start(0).settle()
    eventually(lambda: mirrors.leads_or_is_voted_on(0))
    assert scene.grant(mirrors.url, "held")[1]
    peer.resume()
    peer.say()
    promised(peer.hear(30) == "rejoined", "the peer has not heard of its revocation")


class Dawdler:
    """Passes a mirror's answers on a few bytes at a time: slowly, but with no long silence."""

    def __init__(self, scene, address):
        self.door = scene.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.address = f"127.0.0.1:{self.door.getsockname()[1]}"
        self.port = int(address.split(":")[1])
        scene.callback(self.door.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._pass_on, args=(self.door.accept()[0],), daemon=True).start()

    def _pass_on(self, near):
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", self.port)) as far:
            far.sendall(near.recv(4096))
            while data := far.recv(8):
                near.sendall(data)
                time.sleep(0.03)


def test_distant_mirrors_reported_down(scene):
    mirrors = Mirrors(scene).init().start().settle()
    mirrors.addresses[0][2] = Dawdler(scene, mirrors.addresses[0][2]).address

    def answers_there():
        return any(one["address"] == mirrors.addresses[0][2] and one["applied"] for one in mirrors.look())

    promised(within(PATIENCE, answers_there), "a mirror that answers slowly is not shown at its address")


def test_metrics_miss_dead_stripe(scene):
    mirrors = Mirrors(scene)
    status, said = scene.attempt("metrics", mirrors.url)
    ups = [line.split()[-1] for line in said.splitlines() if line.startswith("fablock_mirror_up")]
    promised(status == 0 and ups == ["0"] * 3, said)
    status, said = scene.attempt("status", mirrors.url)
    assert status == 69 and said.count(" unreachable ") == 3
