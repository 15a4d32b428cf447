"""A Python signal handler calls the library while the main thread waits for a word server's answer."""
import signal
import time

import pytest

from known import promised
from links import Link
from scene import PATIENCE, within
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


@pytest.mark.parametrize("wanted", ['table.column(f"{next(numbers)}", 4096)', "other.grow(other.size + 64)"])
def test_signal_handler_in_growth_keeps_catalogue(scene, wanted):
    """A timer's handler wants the catalogue, again and again, until it has met a growth that has it."""
    server = Server(scene, scene.region(domains=1024), "--memory").start()
    grower = scene.python(f"""
        import itertools
        table, numbers, refused = fablock.Table(sys.argv[1]), itertools.count(), []
        index, other = table.domain("index", 4096), table.domain("other", 4096)

        def handler(*_):
            try:
                {wanted}
                signal.setitimer(signal.ITIMER_REAL, 0.02)
            except fablock.errors.InvalidArgument as error:
                refused.append(error)

        signal.signal(signal.SIGALRM, handler)
        with index.lock() as guard:
            signal.setitimer(signal.ITIMER_REAL, 0.02)
            while not refused:
                guard.grow(index.size + 64)
        {wanted}
        print("catalogue" in str(refused[0]))
    """, Link(scene, server, round_trip=0.02).url)
    promised(within(PATIENCE, lambda: grower.poll() is not None), "the handler waits for its own thread")
    grower.expect("True")


@pytest.mark.parametrize("timeout", [None, 2])
def test_harmless_signal_leaves_append_unknown(scene, timeout):
    """The link falls silent for a moment at the row's store, and then at each request after it in turn."""
    link = Link(scene, Server(scene, scene.region(), "--memory").start())
    appender = scene.python(f"""
        column = fablock.Table(sys.argv[1]).column("events")
        column.append(b"first")
        signal.signal(signal.SIGUSR1, lambda *_: None)
        print("ready")
        for _ in sys.stdin:
            try:
                column.append(b"a marked row", {timeout})
                print("committed")
            except fablock.Error as error:
                print(type(error).__name__)
    """, link.url)
    appender.expect("ready")

    for later in range(3):
        def cut(connection, data, later=later):
            if b"a marked row" in data:
                link.cut_after(later - 1, connection) if later else link.cut()

        link.on_request, began = cut, time.monotonic()
        appender.say()
        within(1, lambda: link.is_cut)
        link.on_request = lambda *_: None
        appender.send_signal(signal.SIGUSR1)
        time.sleep(0.5)
        link.mend()
        # On a crowded machine the moment may last for the 2 s after which a signal does end the call.
        promised(appender.hear() == "committed" or time.monotonic() - began > 1.5, "the signal ended it")
