"""Runs the fablock command as a user would."""
import json
import os
import pathlib
import re
import signal
import socket
import subprocess
import time

FABLOCK = os.environ.get("FABLOCK", str(pathlib.Path(__file__).parents[2] / "build/bin/fablock"))
PATIENCE = 60  # Seconds. Only a hang reaches it.

EX_USAGE, EX_DATAERR, EX_NOINPUT, EX_UNAVAILABLE = 64, 65, 66, 69
EX_OSERR, EX_CANTCREAT, EX_TEMPFAIL = 71, 73, 75


def fablock(*arguments, stdin=b"", status=0):
    """Runs to the end, and checks the exit status unless `status` is None."""
    done = subprocess.run([FABLOCK, *map(str, arguments)], input=stdin, capture_output=True, timeout=PATIENCE)
    assert status is None or done.returncode == status, done.stderr
    return done


def restore_older_copy(path):
    """Its only loss may be that its original has gone on."""
    losses = fablock("restore", path, status=EX_DATAERR).stderr.splitlines()[1:-1]
    assert len(losses) == 1 and losses[0].endswith(b"remembers later state"), losses
    fablock("restore", "--accept-loss", path)


def eventually(condition):
    deadline = time.monotonic() + PATIENCE
    while not (value := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.005)
    return value


def process_field(pid, index):
    """A field of /proc/PID/stat after the name, or None if there is no such process."""
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[index]
    except (FileNotFoundError, ProcessLookupError):
        return None


def state(pid):
    return process_field(pid, 0)


def gone(pid):
    return state(pid) in (None, "Z", "X")


def is_in_a_frozen_cgroup(pid):
    mounts = [line.split() for line in pathlib.Path("/proc/self/mountinfo").read_text().splitlines()]
    tops = [words[4] for words in mounts if "cgroup2" in words and words[3] == "/"]
    name = re.search(r"^0::/(.*fablock-job-.*)", pathlib.Path(f"/proc/{pid}/cgroup").read_text(), re.M)
    return bool(tops and name) and "frozen 1" in pathlib.Path(tops[0], name[1], "cgroup.events").read_text()


def frozen(pid):
    """One that is slow to act on its SIGSTOP is held as it is, by the keeper's tracer or its cgroup."""
    status = pathlib.Path(f"/proc/{pid}/status").read_text()
    has_sigstop = int(re.search(r"^ShdPnd:\s(\w+)", status, re.M)[1], 16) >> (signal.SIGSTOP - 1) & 1
    return state(pid) in ("T", "t") or (has_sigstop and is_in_a_frozen_cgroup(pid))


def stop_with_ancestors(front, process):
    """Stops `fablock run` from its front down to that process. Each would continue its child."""
    if process != front:
        stop_with_ancestors(front, parent_of(process))
    os.kill(process, signal.SIGSTOP)
    eventually(lambda: state(process) == "T" or gone(process))


def parent_of(pid):
    return int(process_field(pid, 1))


def url_said_by(server):
    return next(found[0] for line in server.stdout
                if (found := re.search(r"tcp://[\d.]+:\d+", line.decode())))


class Region:
    """A region, with the processes that a test starts on it."""

    def __init__(self, path, served, *options):
        self.path = self.name = str(path)
        self.server = None
        self.started = []
        self.ports = []
        fablock("init", path, *options)
        if served:
            self.serve()

    def reserve_address(self):
        """An idle socket keeps other tests off the port while its server is down."""
        self.ports.append(idle := socket.socket())
        idle.bind(("127.0.0.1", 0))
        idle.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return f"127.0.0.1:{idle.getsockname()[1]}"

    def serve(self, *options):
        self.server = self.start("serve", self.path, "--listen", self.reserve_address(), "--memory",
                                 "--threads", 2, *options, stderr=subprocess.STDOUT)
        self.name = url_said_by(self.server)

    def __str__(self):
        return self.name

    def start(self, *arguments, **options):
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        self.started.append(subprocess.Popen([FABLOCK, *map(str, arguments)], **(pipes | options)))
        return self.started[-1]

    def close(self):
        for process in reversed(self.started):
            process.kill()
            process.wait()
        for idle in self.ports:
            idle.close()

    def hold(self, domain, script="echo $$; exec cat", lease=120, **options):
        """Starts `run`, and returns once its script has printed a line of numbers, which become `numbers`."""
        process = self.start("run", "--lease", lease, self, domain, "--", "sh", "-c", script, **options)
        process.numbers = [int(word) for word in process.stdout.readline().split()]
        assert process.numbers, process.stderr.read()
        return process

    def queue(self, domain, *command):
        """Starts `run`, and returns once it waits for the lock."""
        process = self.start("run", self, domain, "--", *command)
        eventually(lambda: process.pid in [waiter["pid"] for waiter in self.domain(domain)["waiters"]])
        return process

    def grant(self, domain, *options):
        """Takes the lock for a moment. Gives the epoch and whether it was dirty."""
        done = fablock("run", *options, self, domain, "--", "sh", "-c", "echo $FABLOCK_EPOCH $FABLOCK_DIRTY")
        epoch, dirty = done.stdout.split()
        return int(epoch), {b"0": False, b"1": True}[dirty]

    def dirty(self, domain):
        return self.grant(domain)[1]

    def status(self, *options):
        return json.loads(fablock("status", "--json", *options, self).stdout)

    def domain(self, name):
        return next(domain for domain in self.status("--all")["domains"] if domain["name"] == name)

    def seat_of(self, process):
        return next(peer["seat"] for peer in self.status()["peers"] if peer["pid"] == process.pid)
