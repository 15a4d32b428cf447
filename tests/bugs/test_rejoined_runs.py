"""A `fablock run` whose first life is stranded in a seat by an outage."""
import os
import threading

from known import promised
from links import Link
from scene import PATIENCE, eventually, within
from servers import Server
from test_job_proofs import is_running, name_of
from test_wrapped_jobs import family, numbers_from

HOST = "a-label-to-look-for"


def test_rejoined_run_kills_its_own_job(scene):
    server = Server(scene, scene.region(dead_after_ms=4000), "--no-steward").start()
    link, broken = Link(scene, server), threading.Event()

    def break_once_the_seat_is_written(_, data):
        if broken.is_set():
            raise ConnectionResetError
        if HOST.encode() in data:
            broken.set()

    link.on_request = link.on_reply = break_once_the_seat_is_written
    job = scene.spawn("run", "--lease", 4, "--host", HOST, link.url, "job", "--",
                      "sh", "-c", "echo $$; read _")
    assert broken.wait(PATIENCE)
    keeper = [one for one in family(job.pid) if name_of(one) == "fablock"][1]
    first_threads = set(os.listdir(tasks := f"/proc/{keeper}/task"))
    # Only the keeper's own two threads outlast its first client, which has tried to revoke that life.
    assert within(2 * PATIENCE, lambda: len(first_threads & set(os.listdir(tasks))) <= 2)
    link.on_request = link.on_reply = lambda *_: None
    [command] = numbers_from(job)
    eventually(lambda: scene.status(server.url)["revocations"])
    promised(is_running(command), "the end of the first life has killed the second one's command")
    assert job.finish(stdin=b"\n")[0] == 0
