"""Cgroups of version 2, in which `fablock run` keeps its jobs."""
import contextlib
import os
import pathlib
import tempfile

import pytest

from scene import eventually


def cgroup_of(pid):
    """Its folder, or None if this machine shows none."""
    mounts = [line.split() for line in pathlib.Path("/proc/self/mountinfo").read_text().splitlines()]
    tops = [words[4] for words in mounts if "cgroup2" in words and words[3] == "/"]
    names = [line[4:] for line in pathlib.Path(f"/proc/{pid}/cgroup").read_text().splitlines()
             if line.startswith("0::/")]
    return pathlib.Path(tops[0], names[0]) if tops and names else None


def may_make_cgroups():
    own = cgroup_of("self")
    return own is not None and os.access(own / "cgroup.procs", os.W_OK) and os.access(own, os.W_OK)


needs_cgroups = pytest.mark.skipif(not may_make_cgroups(), reason="needs the right to make a cgroup")


class Cgroup:
    """A test's own, as a service manager would make. `owner` may make others inside it."""

    def __init__(self, scene, owner=None):
        self.path = pathlib.Path(tempfile.mkdtemp(prefix="fablock-bug-", dir=cgroup_of("self")))
        self.path.chmod(0o755)
        if owner is not None:
            for path in self.path, self.path / "cgroup.procs":
                os.chown(path, owner, owner)
        self.entry = "sh", "-c", 'echo $$ >"$0" && exec "$@"', self.path / "cgroup.procs"
        scene.callback(self.remove)

    def children(self):
        return [path for path in self.path.iterdir() if path.is_dir()]

    def kill(self):
        (self.path / "cgroup.kill").write_text("1")
        eventually(lambda: "populated 0" in (self.path / "cgroup.events").read_text())

    def remove(self):
        with contextlib.suppress(FileNotFoundError):
            self.kill()
            for folder, _, _ in os.walk(self.path, topdown=False):
                os.rmdir(folder)
