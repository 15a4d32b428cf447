"""Three mirrors on loopback."""
import json
import pathlib
import signal
import subprocess
import time

from scene import FABLOCK, eventually
from servers import reserve_port

SAVED = pathlib.Path(__file__).parents[1] / "mirror/saved"


def unpack(scene, archive):
    subprocess.run(["tar", "-xf", SAVED / archive, "-C", scene.folder], check=True)


class Mirrors:
    """Each has a file in the scene's folder, and one process for all of its stripes."""

    def __init__(self, scene, stripes=1):
        self.scene = scene
        self.addresses = [[f"127.0.0.1:{reserve_port(scene)}" for _ in range(3)] for _ in range(stripes)]
        self.files = [scene.folder / f"mirror{number}" for number in range(3)]
        self.processes = {}

    @property
    def url(self):
        return "tcp://" + ",".join("+".join(stripe) for stripe in self.addresses)

    def init(self, **shape):
        stripes = len(self.addresses)
        self.scene.region("--mirrors", 3, "--stripes", stripes, name="mirror0", size="64M", **shape)
        return self

    def start(self, *numbers, options=(), url=None, program=FABLOCK):
        for number in numbers or range(3):
            with open(f"{self.files[number]}.log", "w") as log:
                self.processes[number] = self.scene.start(
                    program, "serve", self.files[number], "--mirror", number, "--cluster", url or self.url,
                    "--threads", 1, *options, stdout=log)
        return self

    def stop(self, *numbers, sign=signal.SIGTERM):
        for number in numbers or range(3):
            self.processes[number].end(sign)

    def move(self, number, address=None):
        """Replaces that mirror of the first stripe with an empty one, at a new address."""
        self.stop(number)
        self.addresses[0][number] = address or f"127.0.0.1:{reserve_port(self.scene)}"
        self.files[number] = self.scene.folder / f"moved{number}"
        self.start(number).settle()

    def said(self, number):
        return pathlib.Path(f"{self.files[number]}.log").read_text(errors="replace")

    def look(self):
        """What `status` says of each mirror."""
        child = self.scene.spawn("status", "--json", "--sample", 0, self.url, stderr=subprocess.DEVNULL)
        return json.loads(child.finish()[1] or "{}").get("mirrors", [])

    def settled(self):
        mirrors = self.look()
        return mirrors and all(one["role"] in ("leader", "follower") and not one["note"] for one in mirrors)

    def settle(self):
        eventually(self.settled)
        return self

    def leads_or_is_voted_on(self, number):
        """Beside a busy disk the preferred mirror never asks for the lead, so a pause forces an election."""
        leaders = [at for at, one in enumerate(self.look()) if one["role"] == "leader"]
        if leaders and leaders != [number]:
            self.processes[leaders[0]].pause()
            time.sleep(2)
            self.processes[leaders[0]].resume()
            self.settle()
        return leaders == [number]
