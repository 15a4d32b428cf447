"""A Python signal handler calls the library while the main thread waits for a word server's answer."""
import signal
import time

import pytest

from known import promised
from servers import Server

COUNTER = """
    table = fablock.Table(sys.argv[1])
    log, history = table.column("log"), table.column("history", 32 << 20)
    history.append(bytes(20 << 20))
    work = {"many_appends": lambda: [log.append(b"a buffered line") for _ in range(300)],
            "one_large_read": history.read}[sys.argv[2]]
    signal.signal(signal.SIGUSR1, lambda *_: (print("handling"), work()))
    with table.lock("counter") as guard:
        guard.write(0, (41).to_bytes(8, "little"))
    with table.lock("counter") as guard:
        print("holding")
        input()
        print("reading")
        count = int.from_bytes(guard.read(0, 8), "little")
        guard.write(0, (count + 1).to_bytes(8, "little"))
    print(int.from_bytes(table.domain("counter").peek([(0, 8)])[0], "little"))
"""


def count_once(scene, handler):
    server = Server(scene, scene.region()).start()
    child = scene.python(COUNTER, server.url, handler)
    child.expect("holding")
    server.process.pause()
    child.say()
    child.expect("reading")
    time.sleep(0.1)  # For it to enter the read.
    child.send_signal(signal.SIGUSR1)
    child.expect("handling")
    server.process.resume()
    return child.finish()


@pytest.mark.parametrize("handler", ["many_appends", "one_large_read"])
def test_signal_handler_spoils_guards_read(scene, handler):
    status, said = count_once(scene, handler)
    promised((status, said) == (0, "42\n"), f"41 + 1 gave {said!r}, with status {status}")
