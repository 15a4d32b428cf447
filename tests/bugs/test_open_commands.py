"""Known issues of the command."""
import contextlib
import csv
import os
import pathlib
import signal
import socket
import subprocess
import time

import pytest

from files import copy
from known import known_bug, promised, promised_outcome
from links import Link
from peers import STUCK, Peer
from scene import FABLOCK, PATIENCE, eventually, within
from servers import Server


def test_added_column_outgrows_csv_header(scene):
    region = scene.region()
    writer = Peer(scene, region)
    writer.run("events = table.dataset('events', {'user': 'int64'}); events.append({'user': 1})")
    cat = scene.spawn("cat", "--follow", region, "events", stderr=None)
    cat.expect(header := "user")
    cat.expect("1")
    writer.run("events.add_column('age', 'int64'); events.append({'user': 2, 'age': 30})")
    while (line := cat.hear()) is not None and not line.startswith("2"):
        header = line
    if line is None:
        assert cat.finish()[0] > 0, "it may stop, but only with an error"
    else:
        names, fields = csv.reader([header, line])
        promised(len(fields) == len(names), (header, line))


def test_distant_run_n_never_gets_free_lock(scene):
    """The round trips alone take longer than a join is given, so a slow machine only makes it surer."""
    server = Server(scene, scene.region(peers=64, dead_after_ms=500), "--memory").start()
    link = Link(scene, server, round_trip=0.3)
    status, said = scene.attempt("run", "-n", "--lease", 60, link.url, "job", "--", "true")
    assert status == 0 or "joining" in said, said
    promised_outcome(status, 0, bug=os.EX_TEMPFAIL)


def test_steward_cannot_map_large_region(scene):
    """A limit on its addresses stands for a region of terabytes. Senders use offices only under load."""
    size, log = 16 << 30, scene.folder / "steward.log"
    region = scene.region(size=size, peers=16, domains=256)
    with log.open("w") as output:
        scene.start("prlimit", f"--as={4 * size}", FABLOCK, "steward", region, stdout=output)
    eventually(lambda: "standing by" in log.read_text())
    for _ in range(4):
        Peer(scene, region).begin("""
            columns = [fablock.Column(domain) for domain in table.domains([f"c{n}" for n in range(64)])]
            for _ in range(500):
                for column in columns * 20:
                    column.submit(b"row")
                table.flush()
        """)
    promised(not within(2 * STUCK, lambda: "cannot map" in log.read_text()), log.read_text())


@known_bug
def test_interrupted_restore_lists_replaced_files_losses(scene):
    region, old, latest = scene.region(), scene.folder / "old", scene.folder / "latest"
    server = Server(scene, region)
    for kept in old, latest:
        scene.fablock("append", server.start().url, "events", stdin="a row")
        server.process.end(signal.SIGTERM)
        copy(region, kept)
    copy(old, region)
    link, state = Link(scene, server.start()), scene.folder / "state"
    link.on_request = lambda *_: any(state.rglob("*losses*")) and link.cut()
    interrupted = scene.spawn("restore", "--accept-loss", link.url)
    eventually(lambda: link.is_cut)
    interrupted.end()
    server.process.end(signal.SIGTERM)
    link.on_request = lambda *_: None
    link.drop()
    link.mend()
    copy(latest, region)
    assert scene.fablock("cat", server.start().url, "events") == "a row" * 2
    status, said = scene.attempt("restore", link.url)
    assert status == 0 or "--accept-loss" in said, said
    promised(status == 0, said)


@pytest.mark.parametrize("_trial", range(4))
def test_restarting_steward_keeps_servers_port(scene, _trial):
    """With luck the new steward, on its busy core, is stopped before it has closed the server's sockets."""
    server = Server(scene, scene.region(), "--memory").start()
    threads = pathlib.Path(f"/proc/{server.process.pid}/task")

    def children_of(thread):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return set(map(int, (thread / "children").read_text().split()))

    def children():
        return set().union(*filter(None, map(children_of, threads.iterdir())))

    [first] = eventually(children)
    [starter] = [thread for thread in threads.iterdir() if "respawn" in (thread / "comm").read_text()]
    for crowded in int(starter.name), scene.python("while True: pass").pid:
        os.sched_setaffinity(crowded, [min(os.sched_getaffinity(0))])
    os.setpriority(os.PRIO_PROCESS, int(starter.name), 19)
    os.kill(first, signal.SIGKILL)
    deadline = time.monotonic() + PATIENCE
    while not (stewards := children() - {first}):
        assert time.monotonic() < deadline
    steward = os.pidfd_open(stewards.pop())
    scene.callback(os.close, steward)
    signal.pidfd_send_signal(steward, signal.SIGSTOP)
    try:
        server.process.end()
        with socket.socket() as client:
            promised(client.connect_ex(("127.0.0.1", server.port)) != 0, "its port is still taken")
    finally:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(steward, signal.SIGKILL)


def test_upgrade_takes_room_of_free_domains(scene):
    """Format 3 made this region for 64 domains, created 56, and removed the first eight."""
    archive = pathlib.Path(__file__).parent / "regions/v3-with-gap.tar.gz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", scene.folder], check=True)
    peer = Peer(scene, scene.folder / "region", lease=PATIENCE, join_timeout=PATIENCE)
    for day in range(56, 72):
        promised_outcome(peer.attempt(f"table.domain('day{day}')"), bug="PoolFull")
