"""A neighbour's search for the processes of a job may take any time."""
import os
import signal

from known import promised
from peers import Peer
from scene import PATIENCE
from test_wrapped_jobs import parent_of, stop


def test_search_for_job_silences_neighbour(scene):
    """Only its heartbeat's thread can revoke the second of the dead."""
    region = scene.region()
    neighbour = Peer(scene, region, inside=("env", f"LD_PRELOAD={scene.program('stalled_search')}"))
    job = scene.spawn("run", region, "job", "--", "sh", "-c", "echo $PPID; exec sleep 600")
    keeper = int(job.hear())
    job.pause()
    stop(parent_of(keeper))
    os.kill(keeper, signal.SIGKILL)
    assert neighbour.outcome() == "searching"
    job.resume()
    job.finish()
    holder = scene.python("guard = fablock.Table(sys.argv[1]).lock('other'); print('held'); input()", region)
    promised(holder.hear() == "held", "nobody can join")
    holder.end()
    promised(neighbour.can_lock("other", PATIENCE / 2), "it has stopped beating")
