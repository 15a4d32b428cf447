"""A user who may read one region and write another copies the first one's table into the second."""
import os

import pytest

from known import known_bug, promised
from scene import eventually
from test_job_proofs import doubt, is_running, worker_of
from test_wrapped_jobs import WORK, kill_every_fablock_of

LABEL, TABLE = (0, 64), (2 << 20, 1 << 20)  # Each has a start and a size.


def copy_of_a_jobs_seat(scene, joined=False):
    """Gives the region with the copy, the job and its worker."""
    original, other = (scene.region(name=name, peers=4, domains=4, size="16M") for name in "ab")
    if joined:
        scene.grant(other, "job")
    job = scene.spawn("run", "--lease", 8, original, "job", "--", *WORK)
    worker = worker_of(scene, job)
    with open(original, "rb") as source, open(other, "r+b") as target:
        for start, size in LABEL, TABLE:
            os.pwrite(target.fileno(), os.pread(source.fileno(), size, start), start)
    return other, job, worker


def test_reader_has_another_regions_job_killed(scene):
    other, _, worker = copy_of_a_jobs_seat(scene)
    scene.spawn("run", other, "unrelated", "--", "cat")
    eventually(lambda: not is_running(worker) or doubt(scene, other))
    promised(is_running(worker), "a peer of the other region has killed the job")


@pytest.mark.parametrize("command", ["revoke", "restore", "init"])
def test_revoke_of_a_copied_seat_kills_the_job(scene, command):
    """The last two spare the jobs of a file that nobody has joined. A join may revoke the copied life."""
    other, job, worker = copy_of_a_jobs_seat(scene, joined=command != "revoke")
    options = {"revoke": ["--grace", 0, "--pid", job.pid], "restore": ["--accept-loss", "--above", 99],
               "init": ["--force", "--above", 99, "--peers", 4, "--domains", 4, "--size", "16M"]}
    scene.fablock(command, *options[command], other)
    promised(is_running(worker), "an operator of the other region has killed the job")


@known_bug
def test_copied_seat_kills_the_job_of_a_dead_keeper(scene):
    other, job, worker = copy_of_a_jobs_seat(scene)
    kill_every_fablock_of(job)
    scene.attempt("revoke", "--grace", 0, "--pid", job.pid, other)
    promised(is_running(worker), "an operator of the other region has killed the job")
