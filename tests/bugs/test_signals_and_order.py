"""A signal whose handler may do nothing comes while the main thread waits."""
import signal
import time

import pytest

from known import known_bug, promised, promised_outcome
from links import Link
from peers import Peer
from scene import eventually
from servers import Server

# Its other thread sends the second row once the file `go` exists, and then the signal.
WRITER = """
    import signal
    column, leader = table.column("events"), table.domain("leader")
    stamped, sent = column.source("source"), []
    large = b"first ".ljust(2 << 20)

    def handler(*_):
        open(folder + "/handling", "w").close()
        also()

    def beside():
        while not os.path.exists(folder + "/go") or not is_ready():
            time.sleep(0.005)
        sent.append(second())
        signal.pthread_kill(threading.main_thread().ident, signal.SIGHUP)

    def waits_for_room():
        try:
            table.flush(0)
        except fablock.Timeout as error:
            return str(error).startswith("2 ")

    def interrupt():
        table.find("missing")

    also, is_ready, second = lambda: None, lambda: True, lambda: column.submit(b"second")
    signal.signal(signal.SIGHUP, handler)
"""
CALLS = {
    "append": ("", "column.append(b'first ')"),
    "large append": ("", "column.append(large)"),
    "room": ("column.submit(bytes(3 << 20)); is_ready = waits_for_room", "column.submit(large)"),
    "source": ("second = lambda: stamped.submit(b'second', 2)", "stamped.append(b'first ', 1)"),
    "all": ("other = table.column('other')", "fablock.append_all([column, other], [b'first '] * 2)"),
    "tied": ("guard = leader.lock()", "column.append(b'first ', under=guard)"),
}


class Race:
    """It gets as far as the handler, while another peer holds the column."""

    def __init__(self, scene, call, served=False, also="lambda: None"):
        region = scene.region(size="256M", domains=4)
        region = Server(scene, region, "--memory", "--no-steward").start().url if served else region
        self.writer, (before, first) = Peer(scene, region, lease=600), CALLS[call]
        self.writer.run(f"folder = {str(scene.folder)!r}")
        self.writer.run(WRITER)
        self.holder = Peer(scene, region, lease=600).holding("events")
        self.writer.run(f"also = {also}\n{before}\nthreading.Thread(target=beside, daemon=True).start()")
        self.writer.begin(first)
        eventually(lambda: scene.domain(region, "events")["waiters"])
        (scene.folder / "go").touch()
        eventually((scene.folder / "handling").exists)

    def rows(self):
        self.writer.run("table.flush()")
        return self.writer.run("[bytes(row[:6]).decode().strip() for row in column.read() if row[0]]")


@pytest.mark.parametrize("served", [False, True])
@pytest.mark.parametrize("call", [
    pytest.param(call, marks=known_bug() if call in ("all", "tied") else ()) for call in CALLS])
def test_signal_lets_later_row_pass(scene, call, served):
    race = Race(scene, call, served)
    race.holder.run("guard.unlock()")
    promised_outcome(race.writer.outcome(), bug="SourceClosed")
    promised((rows := race.rows()) == ["first", "second"], rows)


@known_bug
def test_later_row_passes_append_all(scene):
    """It needs no signal if the row is for a column whose lock the call has yet to ask for."""
    region = scene.region()
    writer = Peer(scene, region, lease=600)
    writer.run("both = table.column('a'), table.column('b')")
    holder = Peer(scene, region, lease=600).holding("a")
    writer.run("first = threading.Thread(target=fablock.append_all, args=[both, [b'first'] * 2])")
    writer.run("first.start()")
    eventually(lambda: scene.domain(region, "a")["waiters"])
    writer.run("second = both[1].submit(b'second')")
    writer.begin("second.wait()")
    has_ended = writer.outcome() != "hung"
    holder.run("guard.unlock()")
    assert has_ended or writer.outcome() == "done"
    writer.run("first.join()")
    rows = writer.run("[bytes(row).decode() for row in both[1].read()]")
    promised(rows == ["first", "second"], rows)


@pytest.mark.parametrize("call", ["large append", "room"])
def test_a_handler_can_wait_for_the_rows_behind_its_threads(scene, call):
    race = Race(scene, call, also="lambda: (sent[0].wait(), column.append(b'third'))")
    race.holder.run("guard.unlock()")
    assert race.writer.outcome() == "done"
    assert race.rows() == ["first", "second", "third"]


@pytest.mark.parametrize("call", ["append", "room"])
def test_a_handler_that_raises_takes_back_only_its_threads_row(scene, call):
    race = Race(scene, call, also="interrupt")
    assert race.writer.outcome() == "NotFound"
    race.holder.run("guard.unlock()")
    assert race.rows() == ["second"]


@pytest.mark.parametrize("call", ["append", "room"])
def test_handlers_forked_child_hangs_in_append(scene, call):
    """The child goes back into the call, and so is the first to give an outcome."""
    race = Race(scene, call, also="os.fork")
    promised_outcome(race.writer.outcome(), "Forked", bug="hung")


def test_signal_fails_source_opening(scene):
    """The link falls silent at each of the call's requests in turn, and the signal comes then."""
    link = Link(scene, Server(scene, scene.region(), "--memory", "--no-steward").start())
    opener = Peer(scene, link.url, lease=600)
    opener.run("""
        import signal
        events = table.column("events")
        events.source("quiet").append(b"row", 1)
        signal.signal(signal.SIGUSR1, lambda *_: None)
    """)
    for count in range(16):
        link.cut_after(count)
        opener.begin("events.source('quiet').offset")
        while (outcome := opener.outcome(0.01)) == "hung" and not link.is_cut:
            pass
        link.on_request = lambda *_: None
        if outcome == "hung":
            opener.process.send_signal(signal.SIGUSR1)
            time.sleep(0.3)
        link.mend()
        promised_outcome(opener.outcome() if outcome == "hung" else outcome, bug="Unavailable")
        assert opener.value == 1
