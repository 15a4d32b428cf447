"""What a steward keeps after its commits have stalled."""
import pathlib
import re
import time

from known import promised
from mirrors import Mirrors
from peers import Peer


def test_steward_memory_grows_after_stall(scene):
    """A stall used to leave a buffer for each of the steward's looks, and later passes filled them all."""
    mirrors = Mirrors(scene)
    scene.region("--mirrors", 3, name="mirror0", domains=4, size="1G")
    mirrors.start(options=["--memory"]).settle()
    writers = [Peer(scene, mirrors.url) for _ in range(3)]
    writers[0].run("table.column('events').keep(bytes=16 << 20)")
    for writer in writers:
        writer.begin("""
            column = table.column("events")
            for _ in range(500):
                [column.submit(bytes(2000)) for _ in range(100)], table.flush(), time.sleep(0.005)
        """)
    for _ in range(12):
        followers = [mirrors.processes[one["mirror"]] for one in mirrors.look() if one["role"] == "follower"]
        [follower.pause() for follower in followers], time.sleep(0.1)
        [follower.resume() for follower in followers], time.sleep(0.2)
    assert [writer.outcome(600) for writer in writers] == 3 * ["done"]

    for server in mirrors.processes.values():
        for children in pathlib.Path(f"/proc/{server.pid}/task").glob("*/children"):
            for steward in children.read_text().split():
                status = pathlib.Path(f"/proc/{steward}/status").read_text()
                kept_mib = int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10
                print(kept_mib)
                promised(kept_mib < 40, f"a steward keeps {kept_mib} MiB")
