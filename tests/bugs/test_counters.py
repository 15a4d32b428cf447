"""Prometheus takes a counter that falls for one that has started again from zero."""
import json
import os
import pathlib
import subprocess

import pytest

from known import promised
from servers import Server


def revocations(scene, region):
    samples = json.loads(scene.fablock("metrics", "--json", region))["fablock_revocations_total"]["samples"]
    return {sample["labels"]["cause"]: sample["value"] for sample in samples}


@pytest.mark.parametrize("served", [False, True], ids=["by path", "served"])
def test_crash_loop_lowers_counter(scene, served):
    region = scene.region(peers=2, domains=4)
    region = Server(scene, region).start().url if served else region
    for deaths in range(1, 7):
        # It is stopped before it can do anything in the background.
        peer = scene.python("""
            table = fablock.Table(sys.argv[1])
            os.kill(os.getpid(), signal.SIGSTOP)
        """, region)
        os.waitpid(peer.pid, os.WUNTRACED)
        scene.fablock("revoke", "--pid", peer.pid, region)
        peer.kill()
        peer.wait()
        counted = revocations(scene, region)["operator"]
        promised(counted == deaths, f"{deaths} revocations were counted as {counted}")


def test_revocations_fall_at_upgrade(scene):
    archive = pathlib.Path(__file__).parents[1] / "cli/regions/v3.tar.gz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", scene.folder], check=True)
    scene.fablock("revoke", "--grace", 0, "--of-host", "old", region := scene.folder / "region")
    before = revocations(scene, region)
    assert before["operator"] > 0
    scene.fablock("append", region, "clean", stdin="third\n")
    promised(revocations(scene, region) == before, (before, revocations(scene, region)))
