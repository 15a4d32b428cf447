"""Python programs that get signals, or that run inside another program."""
import importlib.util
import signal
import sys
import time

import pytest

from known import promised
from peers import Peer, outcomes
from servers import Server


def test_signal_in_server_pause_costs_locks(scene):
    """A signal whose handler does nothing costs no lock, even while a commit waits for a paused server."""
    server = Server(scene, scene.region(size="4G"), "--memory").start()
    leaders = [Peer(scene, server.url).holding(f"leader{number}") for number in range(8)]
    for number, leader in enumerate(leaders):
        leader.run(f"columns = table.column('keys{number}'), table.column('values{number}')")
        leader.run("import signal; heard = []; signal.signal(signal.SIGHUP, lambda *_: heard.append(True))")
    for leader in leaders:
        leader.begin("while not heard: fablock.append_all(columns, [b'key', b'value'])")
    time.sleep(0.2)
    server.process.pause()
    time.sleep(0.2)
    for leader in leaders:
        leader.process.send_signal(signal.SIGHUP)
    time.sleep(1.4)
    server.process.resume()
    outcomes(leaders)
    for leader in leaders:
        promised(leader.attempt("guard.unlock()") == "done", leader.value)


@pytest.mark.skipif(not importlib.util.find_spec("_xxsubinterpreters"), reason="needs _xxsubinterpreters")
def test_subinterpreter_hangs(scene):
    """In a subinterpreter, as under mod_wsgi, the module works or its import is refused."""
    program = f"""if True:
        try:
            import fablock
        except ImportError:
            pass
        else:
            with fablock.Table({scene.region()!r}) as table:
                table.column('events').append(b'row')
    """
    host = scene.start(sys.executable, "-c", "import sys, _xxsubinterpreters as interpreters\n"
                       "interpreters.run_string(interpreters.create(isolated=False), sys.argv[1])", program)
    ending = host.finish()
    promised(ending[0] == 0, ending)
