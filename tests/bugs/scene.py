"""A test's folder and processes."""
import contextlib
import json
import os
import pathlib
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import time

BUILD = pathlib.Path(os.environ.get("FABLOCK_BUILD", pathlib.Path(__file__).parents[2] / "build")).resolve()
FABLOCK = BUILD / "bin/fablock"
PATIENCE = 60  # Seconds. Only a hang reaches it.


def within(seconds, condition):
    """The condition's first true value, or its last one."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.005)
    return value


def eventually(condition):
    value = within(PATIENCE, condition)
    assert value, "it never happened"
    return value


class Child(subprocess.Popen):
    """A process that leads its own group, and talks in lines. Its errors go with its output."""

    def __init__(self, command, **options):
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)
        super().__init__(list(map(str, command)), start_new_session=True, **(pipes | options))

    def say(self, line=""):
        self.stdin.write(f"{line}\n".encode())

    def hear(self, seconds=PATIENCE):
        """Its next line, or None if it has ended or stays silent."""
        if not select.select([self.stdout], [], [], seconds)[0] or not (line := self.stdout.readline()):
            return None
        return line.decode(errors="replace").removesuffix("\n")

    def expect(self, wanted):
        line = self.hear()
        assert line == wanted, [line, *iter(lambda: self.hear(0.2), None)]

    def finish(self, seconds=PATIENCE, stdin=None):
        """Its exit status, which is None if it is still running, and the rest of its output."""
        try:
            output = self.communicate(stdin, timeout=seconds)[0]
        except subprocess.TimeoutExpired as late:
            output = late.output
        return self.returncode, (output or b"").decode(errors="replace")

    def pause(self):
        self.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WNOWAIT)

    def resume(self):
        self.send_signal(signal.SIGCONT)

    def end(self, sign=signal.SIGKILL):
        self.send_signal(sign)
        return self.wait(PATIENCE)


class Scene(contextlib.ExitStack):
    """Whatever else must be undone, such as a mount, is given to `callback`. The last is undone first."""

    def __init__(self):
        super().__init__()
        # Other users cannot reach pytest's own folders.
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="fablock-bug-"))
        self.folder.chmod(0o755)
        self.callback(shutil.rmtree, self.folder, ignore_errors=True)

    def set_environment(self, monkeypatch):
        monkeypatch.setenv("PYTHONPATH", str(BUILD / "python"))
        monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
        monkeypatch.setenv("XDG_STATE_HOME", str(self.folder / "state"))
        monkeypatch.delenv("FABLOCK_SECRET_FILE", raising=False)

    def start(self, *command, **options):
        child = self.enter_context(Child(command, **options))
        self.callback(self._end_group, child)
        return child

    @staticmethod
    def _end_group(child):
        if child.returncode is None:  # Until it is reaped, its number is nobody else's.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)

    def python(self, code, *arguments, **options):
        """Starts another interpreter, with the usual imports."""
        opening = "import fablock, os, signal, sys, threading, time\n"
        return self.start(sys.executable, "-u", "-c", opening + textwrap.dedent(code), *arguments, **options)

    @staticmethod
    def program(name):
        return BUILD / "tests/bugs/programs" / name

    def spawn(self, *arguments, **options):
        """Starts the command."""
        return self.start(FABLOCK, *arguments, **options)

    def attempt(self, *arguments, stdin="", seconds=PATIENCE, **options):
        """Runs the command. Gives its status, which is None if it hangs, and all that it printed."""
        return self.spawn(*arguments, **options).finish(seconds, stdin.encode())

    def fablock(self, *arguments, stdin="", **options):
        """Runs a command that must succeed, and gives its standard output."""
        child = self.spawn(*arguments, stderr=subprocess.PIPE, **options)
        output, errors = child.communicate(stdin.encode(), timeout=PATIENCE)
        assert child.returncode == 0, errors
        return output.decode(errors="replace")

    def restore_with_loss(self, *arguments, **options):
        """Restores a region that is known to lack writes, which takes --accept-loss."""
        status, said = self.attempt("restore", *arguments, **options)
        assert status == 65 and "Nothing has been changed" in said, said
        return self.fablock("restore", "--accept-loss", *arguments, **options)

    def region(self, *options, name="region", peers=8, domains=64, size="256M", dead_after_ms=120_000):
        """Makes one, and gives its path. Nobody is revoked for silence unless a test asks for it."""
        path = str(self.folder / name)
        if "--stripes" not in options:
            options += ("--stripes", 1)
        self.fablock("init", path, "--peers", peers, "--domains", domains, "--size", size,
                     "--dead-after-ms", dead_after_ms, *options)
        return path

    def status(self, region):
        return json.loads(self.fablock("status", "--json", "--all", region))

    def domain(self, region, name):
        return next(domain for domain in self.status(region)["domains"] if domain["name"] == name)

    def grant(self, region, name):
        """Takes the lock for a moment. Gives the epoch, and whether it was dirty."""
        epoch, dirty = self.fablock("run", region, name, "--", "sh", "-c",
                                    "echo $FABLOCK_EPOCH $FABLOCK_DIRTY").split()
        return int(epoch), dirty == "1"

    def grant_after(self, region, name, last):
        """A clean grant that follows the epoch `last` across a server's start, at which the epochs skip."""
        assert self.domain(region, name)["epoch"] == last
        epoch, dirty = self.grant(region, name)
        assert last < epoch < 2**32 and not dirty, "a restore or a format would go higher"
        return epoch

    def shared_build(self):
        """A copy of the command and the module that any user can run, wherever the checkout is."""
        copy = self.folder / "build"
        if not copy.exists():
            shutil.copytree(BUILD / "python", copy / "python")
            (copy / "bin").mkdir()
            shutil.copy(FABLOCK, copy / "bin")
        return copy
