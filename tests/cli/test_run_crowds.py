"""Many healthy jobs at once, with the default leases."""
from harness import PATIENCE

JOBS = 40


def start_jobs(region):
    jobs = [region.start("run", region, f"job{number}", "--", "sh", "-c", "echo; read line")
            for number in range(JOBS)]
    assert all(job.stdout.readline() for job in jobs)
    return jobs


def statuses(jobs):
    for job in jobs:
        job.stdin.write(b"\n")
    return [job.wait(PATIENCE) for job in jobs]


def test_none_is_killed_by_the_others_start(regions, served):
    assert statuses(start_jobs(regions(served, dead_after_ms=50, peers=JOBS))) == [0] * JOBS


def test_none_is_killed_by_a_restart_of_the_server(regions):
    region = regions(served=True, dead_after_ms=50, peers=JOBS)
    jobs = start_jobs(region)
    region.server.terminate()
    assert region.server.wait(PATIENCE) == 0
    server = region.start("serve", region.path, "--listen", region.name.removeprefix("tcp://"), "--memory")
    assert b"tcp://" in server.stdout.readline()
    assert region.status()["totals"]["held"] == JOBS
    assert statuses(jobs) == [0] * JOBS
