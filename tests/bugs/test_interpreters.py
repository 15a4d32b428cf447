"""Python's signals, forks, threads, streams and exits."""
import signal
import sys

import fablock
import pytest

from known import promised
from scene import PATIENCE
from servers import Server


class Reader:
    """A stream that can be read once, as pyarrow's readers are."""

    def __init__(self, snapshot):
        self.capsule = snapshot.__arrow_c_stream__()

    def __arrow_c_stream__(self, requested_schema=None):
        return self.capsule


class IterableReader(Reader):
    def __iter__(self):
        return self

    def __next__(self):
        raise StopIteration


class Relation(Reader):
    """A query over such a stream, as DuckDB's: retried-relation-commits-nothing."""

    def __len__(self):
        return 1


@pytest.mark.parametrize("kind", [Reader, IterableReader, Relation])
def test_retried_stream_commits_nothing(scene, kind):
    region = scene.region()
    with fablock.Table(region) as table, fablock.Table(region) as other:
        source, target = (table.dataset(name, {"n": "int64"}) for name in ("source", "target"))
        source.append((7,))
        reader, snapshot = kind(source.snapshot()), source.snapshot()
        with other.lock("target"):
            with pytest.raises(fablock.Timeout) as once:
                target.append(reader, timeout=0.01)
            with pytest.raises(fablock.Timeout) as again:
                target.append(snapshot, timeout=0.01)
        promised(not once.value.transient, "it invites a try that would store nothing")
        assert again.value.transient
        if kind is IterableReader:
            with pytest.raises(fablock.errors.InvalidArgument, match="open it anew"):
                target.append(reader)
        target.append(snapshot)
        assert len(target.snapshot()) == 1


@pytest.mark.parametrize("submitting", ["send()", "pass"], ids=["with-no-table", "from-an-earlier-handler"])
def test_exit_drops_submitted_rows(scene, submitting):
    region = scene.region()
    with fablock.Table(region) as table:
        with table.lock("events"):
            program = scene.start(sys.executable, "-u", "-c", f"""if True:
                import atexit, threading, time
                def send():
                    atexit.unregister(send)
                    column.submit(b"row")
                    print("sent")
                atexit.register(send)
                import fablock
                threading.Thread(target=lambda: time.sleep(1000), daemon=True).start()
                column = fablock.Table({region!r}).column("events")
                {submitting}
            """)
            program.expect("sent")
            program.finish(0.5)  # Time enough to exit, if it does not flush.
        status, said = program.finish()
        promised(len(table.column("events").read()) == 1, f"it gave {status} and {said!r}, and lost the row")


def test_close_waits_twice_and_drops_ctrl_c(scene):
    region = scene.region()
    with fablock.Table(region) as table:
        with table.lock("events"):
            program = scene.python("""
                import warnings
                warnings.showwarning = lambda *_: print("warned")
                table = fablock.Table(sys.argv[1])
                submission = table.column("events").submit(b"row")
                table.close()
                print("closed")
            """, region)
            program.expect("warned")
            # A second wait of 10 s could not have ended by then.
            promised(program.hear(9.5) == "closed", "the close waited again")


def test_forked_worker_signal_damages_region(scene):
    region = scene.region()
    with fablock.Table(region) as table, table.lock("job"):
        program = scene.python("""
            import warnings
            warnings.simplefilter("ignore")
            table = fablock.Table(sys.argv[1])

            def fork_during_the_wait():
                sys.stdin.readline()
                if os.fork() == 0:
                    files = [open(f"{sys.argv[1]}.{number}", "w") for number in range(8)]
                    signal.signal(signal.SIGUSR1, lambda *_: None)
                    signal.raise_signal(signal.SIGUSR1)
                    print(sum(os.path.getsize(file.name) for file in files))
                    os._exit(0)

            threading.Thread(target=fork_during_the_wait).start()
            table.lock("job")
        """, region)
        while not scene.domain(region, "job")["waiters"]:
            assert program.poll() is None
        program.say()
        stray = program.hear()
    promised(stray == "0", f"{stray} stray bytes were written to the worker's files")


def test_timer_delays_termination_handler(scene):
    region = scene.region()
    with fablock.Table(region) as table, table.lock("job"):
        program = scene.python("""
            job = fablock.Table(sys.argv[1]).domain("job")
            signal.signal(signal.SIGALRM, lambda *_: os.write(1, b"tick\\n"))
            signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
            signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
            job.lock()
        """, region)
        program.expect("tick")
        while program.hear(5):  # Until the timer's handler is put off for 6.4 s. The next time it is 12.8.
            pass
        program.expect("tick")
        program.hear(0.5)
        program.send_signal(signal.SIGTERM)
        promised(program.finish(10)[0] == 0, "SIGTERM was put off as the timer is")


def test_host_thread_cannot_wait(scene):
    program = scene.start(sys.executable, "-S", "-c", """if True:
        import _thread, sys
        ended = _thread.allocate_lock()

        def request():
            try:
                import fablock
                fablock.Table(sys.argv[1]).flush()
                print("flushed")
            except Exception as error:
                print(error)
            ended.release()

        ended.acquire()
        _thread.start_new_thread(request, ())
        ended.acquire()
    """, scene.region())
    said = program.finish()[1]
    promised(said == "flushed\n", said)


def test_stopped_take_reports_success(scene):
    with fablock.Table(scene.region()) as table, fablock.Stop() as stop:
        stop.request()
        assert table.receipts().take() == []
        try:
            promised(table.receipts().take(None), "it returned nothing")
        except fablock.Cancelled:
            pass


def test_daemon_on_loss_crashes_exit(scene):
    region = scene.region()
    ends = [scene.python("""
        table, working = fablock.Table(sys.argv[1]), threading.Event()

        def work(name):
            while True:
                with table.lock(name) as guard:
                    guard.on_loss(print)
                    working.set()

        for number in range(4):
            threading.Thread(target=work, args=(f"{sys.argv[2]}/{number}",), daemon=True).start()
        working.wait()
        time.sleep(0.05)
    """, region, run).finish()[0] for run in range(12)]
    promised(not any(ends), f"the exit statuses were {ends}")


def test_daemon_thread_crashes_exit(scene):
    program = scene.python("""
        import datetime
        events = fablock.Table(sys.argv[1]).dataset("events", {"at": "timestamp[us]"})
        inside = threading.Event()

        class Slow(datetime.tzinfo):
            def utcoffset(self, _, sleep=time.sleep):
                inside.set()
                while True:
                    sleep(0.001)

        class Lingering:
            def __del__(self, sleep=time.sleep):
                sleep(0.2)

        sys.lingering = Lingering()
        threading.Thread(target=lambda: events.submit({"at": datetime.datetime(2000, 1, 1, tzinfo=Slow())}),
                         daemon=True).start()
        inside.wait()
    """, scene.region())
    ended = program.finish()
    promised(ended == (0, ""), f"it ended with {ended}")


def test_empty_peek_freezes_interpreter(scene):
    server = Server(scene, scene.region()).start()
    program = scene.python("""
        signal.signal(signal.SIGINT, signal.default_int_handler)
        index = fablock.Table(sys.argv[1]).domain("index")
        print("ready")
        input()
        try:
            index.peek(lambda moment: threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start())
        except KeyboardInterrupt:
            print("interrupted")
    """, server.url)
    program.expect("ready")
    server.process.pause()
    program.say()
    promised(program.hear(PATIENCE / 3) == "interrupted", "no other thread ran, or Ctrl-C did nothing")


def test_lock_names_leak_memory(scene):
    with fablock.Table(scene.region("--profile", "free")) as table:
        for job in range(10_000):
            table.lock(f"job/{job}").unlock()
            table.remove_all([f"job/{job}"])
        promised(len(table._known) < 9000, "it keeps a handle for every name that it has seen")
