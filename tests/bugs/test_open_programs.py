"""Known issues that depend on what else a program has open."""
import os
import signal
import sys

from known import known_bug, promised_outcome
from peers import Peer
from servers import Server


@known_bug
def test_dead_guard_fences_restored_copy(scene):
    region, backup = scene.region(), scene.folder / "backup"
    scene.fablock("backup", region, backup)
    elsewhere = os.environ | {"XDG_STATE_HOME": str(scene.folder / "elsewhere")}
    scene.fablock("restore", "--above", 1, backup, env=elsewhere)
    peer = Peer(scene, region).holding("leader")
    peer.run(f"events = fablock.Table({str(backup)!r}).column('events'); events.append(b'before')")
    scene.fablock("revoke", "--grace", 0, "--pid", peer.process.pid, region)
    assert peer.attempt("guard.check()") == "Revoked"
    promised_outcome(peer.attempt("events.append(b'after')"), bug="Revoked")


# The pause stands for another library's slow exit handler, which runs after that of OpenSSL. The daemon
# thread's function keeps the tables open, and their leases bring heartbeats within the pause.
SLOW_TO_EXIT = """
import ctypes
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.usleep, ctypes.c_void_p(1_000_000), None)
import asyncio, contextlib, fablock, sys, threading, time
tables = [fablock.Table(sys.argv[1], lease=4) for _ in range(4)]
for table in tables:
    with contextlib.suppress(fablock.Revoked):
        table.column("events").submit(b"row")
threading.Thread(target=lambda: time.sleep(60), daemon=True).start()
"""


def test_python_exit_crashes_over_tls(scene, monkeypatch):
    secret = scene.folder / "secret"
    secret.touch(mode=0o600)
    secret.write_text(os.urandom(24).hex())
    monkeypatch.setenv("FABLOCK_SECRET_FILE", str(secret))
    server = Server(scene, scene.region(peers=32), "--memory").start()
    for _ in range(5):
        status, _ = scene.start(sys.executable, "-c", SLOW_TO_EXIT, server.url).finish()
        promised_outcome(status, 0, bug=-signal.SIGSEGV)
