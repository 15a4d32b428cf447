"""The search for a dead run's job, beside peers that come and go and under su's options."""
import os
import signal

import pytest

from cgroups import needs_cgroups
from known import promised, works
from peers import Peer
from scene import PATIENCE
from test_wrapped_jobs import WORK, kill_every_fablock_of, numbers_from, state_of

pytestmark = needs_cgroups

SHELL_WORK = f"echo $$; exec sleep {2 * PATIENCE}"


@pytest.mark.skipif(not works("su", "-", "root", "-c", "true"), reason="needs su, as root")
@pytest.mark.parametrize("options", [["-wPATH", "-c", SHELL_WORK], [f"-cPGHOST=db; {SHELL_WORK}"]],
                         ids=["w", "c"])
def test_su_option_with_a_p_hides_job(scene, options):
    region = scene.region()
    job = scene.spawn("run", region, "job", "--", "su", "-", "root", *options)
    [worker] = numbers_from(job)
    kill_every_fablock_of(job)
    scene.grant(region, "job")
    if runs_on := state_of(worker) not in "XZ":
        os.kill(worker, signal.SIGKILL)
    promised(not runs_on, "the work runs on beside the next owner")


def test_joiners_restart_job_search(scene):
    """Peers that come and go take the watch on the dead keeper from one another, if the search is slow."""
    region = scene.region(peers=32)
    survivor = Peer(scene, region)
    for _ in range(4):
        scene.python("""
            while True:
                with fablock.Table(sys.argv[1]):
                    time.sleep(0.01)
        """, region)
    for _ in range(4):
        job = scene.spawn("run", "--lease", 120, region, "job", "--", *WORK)
        numbers_from(job)
        kill_every_fablock_of(job)
        promised(survivor.can_lock("job"), "the lock waits for the lease")
