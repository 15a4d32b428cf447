"""A mirror that was replaced while it held a pledge, and that still runs."""
import signal
import subprocess
import types

import pytest

from known import promised
from mirrors import Mirrors
from scene import eventually, within
from servers import Relay, reserve_port


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_replaced_holder_vouches_for_empty_mirror(scene, disk):
    """Mirror 0 has forgotten that mirror 1 was replaced, so it must wait for mirror 2 as well."""
    mirrors = Mirrors(scene).init()
    hidden = reserve_port(scene)
    network = Relay(scene, types.SimpleNamespace(port=hidden))
    mirrors.addresses[0][1] = network.address
    mirrors.start(0, 2).start(1, options=("--listen", f"127.0.0.1:{hidden}")).settle()
    scene.fablock("append", mirrors.url, "events", stdin="before\n")
    mirrors.stop(2)
    mirrors.stop(0)  # It pledges as it leaves.
    mirrors.start(0)
    eventually(lambda: scene.attempt("ls", mirrors.url)[0] == 0)

    replaced = mirrors.processes[1]
    replaced.pause()
    network.server = types.SimpleNamespace(port=reserve_port(scene))  # No news of the move gets through.
    network.drop()
    mirrors.stop(0, sign=signal.SIGKILL)
    subprocess.run(["cp", "--sparse=always", mirrors.files[0], scene.folder / "old"], check=True)
    mirrors.addresses[0][1], mirrors.files[1] = f"127.0.0.1:{reserve_port(scene)}", scene.folder / "moved"
    mirrors.start().settle()
    scene.fablock("append", mirrors.url, "events", stdin="after\n")

    mirrors.stop(0, sign=signal.SIGKILL)
    for number in 1, 2:
        mirrors.processes[number].pause()
    mirrors.files[0].unlink()
    if disk == "old":
        (scene.folder / "old").rename(mirrors.files[0])
    new_url, mirrors.addresses[0][1] = mirrors.url, network.address
    network.server = types.SimpleNamespace(port=hidden)
    replaced.resume()
    mirrors.start(0)
    eventually(lambda: "mirror 0" in mirrors.said(0))
    took_part = within(3, lambda: " leads" in mirrors.said(0) or " follows" in mirrors.said(0))
    promised(not took_part, mirrors.said(0))

    for number in 1, 2:
        mirrors.processes[number].resume()
    eventually(lambda: " leads" in mirrors.said(0) or " follows" in mirrors.said(0))
    promised(scene.fablock("cat", new_url, "events") == "before\nafter\n", "a confirmed row is gone")
