"""Both processes of `fablock run` are killed, and its host has no peer that can search for the job."""
import pytest

from cgroups import needs_cgroups
from known import promised, works
from peers import Peer
from scene import PATIENCE, within
from test_wrapped_jobs import WORK, kill_every_fablock_of, numbers_from, state_of

AS_NOBODY = "-u", "nobody", "--"


@pytest.mark.skipif(not works("runuser", "--pty", *AS_NOBODY, "true"), reason="needs runuser, as root")
@pytest.mark.parametrize("option", ["--pty", "-mP"])
def test_pty_login_outlives_killed_run(scene, option):
    """The death of such a runuser hangs up on its work."""
    job = scene.spawn("run", scene.region(), "job", "--", "runuser", option, *AS_NOBODY,
                      "sh", "-c", f"echo $$; exec sleep {PATIENCE}")
    [worker] = numbers_from(job)
    kill_every_fablock_of(job)
    promised(within(PATIENCE / 2, lambda: state_of(worker) in "XZ"), "the work runs on")


@needs_cgroups
def test_descriptor_shortage_spares_job(scene):
    region = scene.region()
    survivor = Peer(scene, region)
    survivor.run("""
        import contextlib, resource
        domain, files = table.domain("job"), []
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    """)
    job = scene.spawn("run", "--lease", 4, region, "job", "--", *WORK)
    [worker] = numbers_from(job)
    survivor.run("""
        with contextlib.suppress(OSError):
            while True:
                files.append(os.dup(0))
    """)
    kill_every_fablock_of(job)
    if survivor.attempt("guard = domain.lock(8)") != "done":
        survivor.run("for file in files: os.close(file)")
        assert survivor.attempt(f"guard = domain.lock({PATIENCE / 2})") == "done"
    promised(state_of(worker) in "XZ", "the worker runs on beside the next owner")
