"""Known issues of commands whose servers do not answer yet. Both scenes rest on real time."""
import os
import pathlib
import re
import signal
import time

import pytest

from known import promised
from scene import FABLOCK, within
from test_cut_off_jobs import freeze, relayed
from test_wrapped_jobs import family

pytestmark = pytest.mark.xfail(reason="a known issue, whose scene is a race too", strict=False)


def processor_seconds(pid):
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_frozen_keepers_starve_their_server(scene):
    """A hundred frozen jobs should not fill a core."""
    relay = relayed(scene, "region")
    job = scene.spawn("run", "--lease", 2, relay.url, "job", "--", "sh", "-c", "echo held; read line")
    job.expect("held")
    _, _, keeper, *_ = family(job.pid)
    freeze(job, relay, "job")
    before, began = processor_seconds(keeper), time.monotonic()
    time.sleep(2)
    share = (processor_seconds(keeper) - before) / (time.monotonic() - began)
    relay.mend()
    job.finish(stdin=b"\n")
    promised(share < 0.01, f"the keeper took {share:.2f} of a core")


def test_command_runs_before_mirrors_have_a_leader(scene):
    """Two mirrors are paused as they start, which stands for the time that it takes to fill them."""
    cluster = scene.spawn("cluster", scene.folder / "region", "--servers", 1, "--peers", 1, "--memory",
                          "--", "sh", "-c", '"$0" ls "$FABLOCK_REGION"', FABLOCK)
    for _ in range(2):
        os.kill(int(re.match(r"server 0 is process (\d+)", cluster.hear())[1]), signal.SIGSTOP)
    if not within(5, lambda: cluster.poll() is not None):
        os.killpg(cluster.pid, signal.SIGCONT)
    status, said = cluster.finish()
    promised(status == 0, said)
